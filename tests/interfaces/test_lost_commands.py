"""The repetition of the commands that a site's disk lacks after its restore from a backup."""

import pytest
from fleet import make_rows
from test_holder_ingests import A, B, ReplicatedSite, write_day

import coreset


@pytest.fixture
def site(fleet, tmp_path):
    return ReplicatedSite(fleet, tmp_path)


def restore_disk(site, backup):
    site.fleet.replace_disk(A, backup)
    site.accept_disk(A)


@pytest.mark.parametrize("key", [None, "load"])
def test_repeated_purge_spares_a_repeated_append(site, key):
    site.ingest_rows([A], 100)
    site.ingest_rows([A], 3)
    backup = site.copy_disk(A, "backup")
    for is_repetition in (False, True):
        if is_repetition:
            restore_disk(site, backup)
        site.ingest_rows([A], 20, key=key)
        site.drop_partition(A, "+00000002", purge=True)
        assert site.list_partitions() == {"+00000001": (100, [A]), "+00000003": (20, [A])}
    assert site.count_job_rows() == 120


def test_appends_that_were_repeated_in_another_order_count_once_if_their_disk_returns(site):
    site.ingest_rows([A, B], 100)
    backup = site.copy_disk(A, "backup")
    site.ingest_rows([A], 20)
    site.ingest_rows([A], 3)
    expected_digest = site.run_job()["digest"]
    newest_disk = site.copy_disk(A, "newest")
    restore_disk(site, backup)
    site.ingest_rows([B], 3)
    site.ingest_rows([B], 20)
    assert site.run_job()["digest"] == expected_digest
    restore_disk(site, newest_disk)
    assert site.count_job_rows() == 123


def test_replica_appends_lost_rows_again_after_their_purge(site):
    site.ingest_rows([A, B], 100)
    backup = site.copy_disk(A, "backup")
    site.ingest_rows([A], 20)
    restore_disk(site, backup)
    site.ingest_rows([B], 20)
    site.ingest_rows([B], 3)
    site.drop_partition(B, "+00000002", purge=True)
    site.ingest_rows([B], 20, key="again")
    assert site.count_job_rows() == 123


is_refused = pytest.mark.xfail(strict=True, raises=coreset.ConflictError, reason="the key counts as used")


@pytest.mark.parametrize("key", [None, pytest.param("window", marks=is_refused)])
def test_replacement_that_only_removed_a_partition_can_be_repeated(site, tmp_path, key):
    directory = write_day(write_day(tmp_path / "table", 1, 100), 2, 20)
    site.ingest_rows([A], directory, replace=True)
    backup = site.copy_disk(A, "backup")
    (directory / "dt=1").rename(tmp_path / "expired")
    site.ingest_rows([A], directory, replace=True, key=key)
    restore_disk(site, backup)
    assert site.count_job_rows() == 120
    site.ingest_rows([A], directory, replace=True, key=key)
    assert site.list_partitions() == {"2": (20, [A])}
    site.ingest_rows([A], 3, partition="3")
    with pytest.raises(coreset.ConflictError, match="partition=3 was stored since"):
        site.ingest_rows([A], directory, replace=True)


@is_refused
def test_keyed_ingest_whose_rows_a_lost_command_dropped_can_be_repeated(site):
    site.ingest_rows([A], 100, partition="1")
    backup = site.copy_disk(A, "backup")
    site.ingest_rows([A], 20, partition="2", key="day-2")
    site.drop_partition(A, "2")
    restore_disk(site, backup)
    site.ingest_rows([A], 20, partition="2", key="day-2")
    assert site.count_job_rows() == 120


@pytest.mark.parametrize("is_dropped", [False, True])
def test_acceptance_omits_only_the_partition_whose_file_has_moved(site, tmp_path, is_dropped):
    paths = {row_count: tmp_path / f"{row_count}.csv" for row_count in (100, 20, 3)}
    for row_count, path in paths.items():
        path.write_text("id,x\n" + "".join(f"r{index},{row[0]}\n" for index, row in enumerate(make_rows(row_count))))
    site.ingest_rows([A], paths[100], partition="1", id_column="id")
    site.ingest_rows([A], paths[20], partition="2", id_column="id")
    backup = site.copy_disk(A, "backup")
    site.drop_partition(A, "1")
    if is_dropped:
        site.drop_partition(A, "2")
    else:
        site.ingest_rows([A], paths[3], partition="2", id_column="id")
    site.fleet.ingest_rows(B, paths[20], partition="2", id_column="id")
    restore_disk(site, backup)
    assert site.list_partitions() == {"1": (100, [A])}
    site.ingest_rows([A], paths[3], partition="2", id_column="id")
    assert site.count_job_rows() == 123


def test_acceptance_omits_dropped_partitions_with_outdated_columns(site, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("x,y\n" + "".join(f"{row[0]},{row[1]}\n" for row in make_rows(20)))
    for name in (A, B):
        site.fleet.ingest_rows(name, path, partition="1")
    backup = site.copy_disk(A, "backup")
    site.drop_partition(A, "1")
    options = {"partition": "2", "replace": True, "feature_columns": ["y", "x"]}
    for name in (B, A):
        site.fleet.ingest_rows(name, path, **options)
    restore_disk(site, backup)
    assert site.list_partitions() == {}
    site.ingest_rows([A], path, **options)
    assert site.count_job_rows() == 40
