"""Purges that must reach rows which only another holder of the site has."""

import shutil

import pyarrow as pa
import pytest
from fleet import make_rows
from test_holder_ingests import A, B, site  # noqa: F401 (a fixture)

import coreset
from polling import wait_until

# ruff: noqa: F811


def make_table(row_count, column_prefix):
    columns = {f"{column_prefix}{index}": column for index, column in enumerate(make_rows(row_count).T)}
    return pa.table(columns | {"id": range(row_count)})


@pytest.mark.parametrize("partition", ["1", "2"])
@pytest.mark.parametrize("change", ["names", "ids"])
def test_replica_follows_a_purge_that_changes_the_schema(site, change, partition):
    site.ingest_rows([A, B], make_table(100, "x"), partition="1", id_column="id")
    assert site.has_stored_rows(B, 100)
    if change == "names":
        table, options = make_table(20, "y"), {"id_column": "id"}
    else:
        table, options = make_table(20, "x").drop_columns("id"), {}
    site.ingest_rows([A], table, partition=partition, replace=True, purge=True, **options)
    wait_until(lambda: not site.has_stored_rows(B, 100))
    site.ingest_rows([B], table, partition=partition, **options)
    assert site.list_partitions() == {partition: (20, [A, B])}
    assert site.count_job_rows() == 20


def test_stale_replica_drops_a_partition_after_every_site_has_changed_its_schema(site):
    site.ingest_rows([A, B], make_table(100, "x"), partition="1", id_column="id")
    site.ingest_rows([A], make_table(20, "y"), partition="1", replace=True, id_column="id")
    site.ingest_rows([A], make_table(3, "y"), partition="2", id_column="id")
    site.fleet.ingest_rows(site=B, source=make_table(7, "y"), id_column="id")
    site.drop_partition(B, "2")
    assert site.count_job_rows() == 27


@pytest.mark.parametrize("command", ["drop", "ingest", "repeated ingest"])
@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["site first", "replica first"])
def test_purge_that_changes_no_partition_outlives_a_restore(site, command, holders):
    site.ingest_rows([A], 20, partition="2")
    site.ingest_rows([A, B], 100, partition="1")
    site.run_job()
    if command == "drop":
        site.drop_partition(A, "2")
    else:
        site.ingest_rows([A, B], 3, partition="2", key="correction")
    site.back_up_job_store()
    site.fleet.set_node_state(A, "cut")
    if command == "drop":
        site.drop_partition(B, "2", purge=True)
    else:
        site.ingest_rows([B], 3, partition="2", purge=True, key="correction" if command == "repeated ingest" else None)
    site.restore_job_store()
    for holder in holders:
        site.accept_disk(holder)
    site.fleet.client.confirm_restore()
    wait_until(lambda: not site.has_stored_rows(A, 20))
    assert site.count_job_rows() == (100 if command == "drop" else 103)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_purge_at_a_holder_that_never_had_a_dropped_append_erases_it(site, is_replaced):
    site.ingest_rows([A], 20)
    site.ingest_rows([A, B], 100, partition="1")
    job_id = site.run_job()["job_id"]
    if is_replaced:
        site.ingest_rows([A], 100, partition="1", replace=True)
    else:
        site.drop_partition(A, "+00000001")
    assert site.drop_partition(B, "+00000001", purge=True)["affected_job_ids"] == [job_id]
    wait_until(lambda: not site.has_stored_rows(A, 20))


def test_second_purge_of_a_name_outlives_a_restore(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([A, B], 3, partition="2")
    site.drop_partition(B, "2", purge=True)
    site.ingest_rows([A], 20, partition="2")
    site.run_job()
    site.drop_partition(A, "2")
    site.back_up_job_store()
    site.fleet.set_node_state(A, "cut")
    site.drop_partition(B, "2", purge=True)
    site.restore_job_store()
    for holder in (A, B):
        site.accept_disk(holder)
    site.fleet.client.confirm_restore()
    wait_until(lambda: not site.has_stored_rows(A, 20))


def test_purge_erases_the_rows_of_an_ingest_that_was_interrupted_at_another_holder(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([A], 3, partition="2")
    site.interrupt_ingest(B, 20, partition="2")
    assert site.has_stored_rows(B, 20)
    site.drop_partition(A, "2", purge=True)
    wait_until(lambda: not site.has_stored_rows(B, 20))
    assert site.list_partitions() == {"1": (100, [A, B])}


@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["replica", "site"])
def test_purge_erases_the_rows_of_a_replica_whose_first_ingest_was_interrupted(site, holders):
    recorded_holder, unrecorded_holder = holders
    site.ingest_rows([recorded_holder], 20, partition="1")
    site.interrupt_ingest(unrecorded_holder, 20, partition="1")
    with site.fleet.stop_nodes():
        assert site.has_stored_rows(unrecorded_holder, 20)
    site.drop_partition(recorded_holder, "1", purge=True)
    wait_until(lambda: not site.has_stored_rows(unrecorded_holder, 20))


def test_purge_erases_the_rows_of_a_first_ingest_that_has_no_manifest(site):
    site.ingest_rows([A], 20, partition="1")
    with pytest.raises(coreset.CoresetError, match="finite"):
        site.ingest_rows([B], make_rows(20) * float("nan"), partition="1")
    # Unlike that refused ingest, one that is killed while it reads its input leaves its row file.
    (row_file,) = site.fleet.get_disk(A).rglob("*.rows")
    (dataset_directory,) = site.fleet.get_disk(B).glob("replica-*/dataset-*")
    shutil.copy(row_file, dataset_directory)
    site.drop_partition(A, "1", purge=True)
    wait_until(lambda: not site.has_stored_rows(B, 20))


@pytest.mark.parametrize("command", ["ingest", "second drop", "retirement"])
def test_purge_erases_interrupted_contents_that_no_other_holder_had(site, command):
    site.ingest_rows([A], 100, partition="1")
    if command == "second drop":
        site.ingest_rows([B], 100, partition="1")
        site.drop_partition(A, "1", purge=True)
        wait_until(lambda: not site.has_stored_rows(B, 100))
    site.interrupt_ingest(B, 20, partition="1")
    if command == "ingest":
        site.ingest_rows([A], 100, partition="1", purge=True)
    elif command == "second drop":
        site.drop_partition(A, "1", purge=True)
    else:
        site.fleet.run_command("site-retire", site=A, purge=True)
    wait_until(lambda: not site.has_stored_rows(B, 20))


def count_rows_after_restore(site, disk_copy=None):
    site.restore_job_store()
    site.accept_disk(A)
    site.fleet.client.confirm_restore()
    if disk_copy:
        site.fleet.replace_disk(A, disk_copy)
        site.accept_disk(A)
    return sum(entry["row_count"] for entry in site.fleet.client.list_partitions())


def test_purge_of_a_retirement_outlives_a_restore(site):
    site.ingest_rows([A], 100, partition="1")
    site.back_up_job_store()
    disk_copy = site.copy_disk(A, "copy")
    site.fleet.run_command("site-retire", site=A, purge=True)
    wait_until(lambda: not site.has_stored_rows(A, 100))
    assert count_rows_after_restore(site, disk_copy) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the lost job store had the retirement")
def test_retirement_that_reached_no_holder_outlives_a_restore(site):
    site.ingest_rows([A], 100, partition="1")
    site.back_up_job_store()
    site.fleet.set_node_state(A, "cut")
    site.fleet.run_command("site-retire", site=A, purge=True)
    assert count_rows_after_restore(site) == 0


@pytest.mark.parametrize("should_collect", [True, False])
def test_purge_erases_an_interrupted_first_ingest_that_the_backup_lacks(site, should_collect):
    site.ingest_rows([A], 20, partition="1")
    site.back_up_job_store()
    site.interrupt_ingest(B, 20, partition="1")
    site.restore_job_store()
    site.fleet.client.confirm_restore()
    site.drop_partition(A, "1", purge=True)
    if should_collect:
        site.fleet.run_command("site-collect", site=B)
    wait_until(lambda: not site.has_stored_rows(B, 20))


def test_purge_before_a_confirmation_erases_an_interrupted_first_ingest_at_the_site_node(site):
    site.ingest_rows([B], 20, partition="1")
    site.ingest_rows([B], 100, partition="2")
    site.back_up_job_store()
    site.interrupt_ingest(A, 20, partition="1")
    site.restore_job_store()
    site.drop_partition(B, "1", purge=True)
    site.fleet.client.confirm_restore()
    wait_until(lambda: not site.has_stored_rows(A, 20))
    assert site.count_job_rows() == 100


def test_purge_of_another_partition_completes_no_interrupted_first_ingest(site):
    site.ingest_rows([A], 30, partition="0")
    site.ingest_rows([A], 100, partition="1")
    site.interrupt_ingest(B, 20, partition="1")
    site.drop_partition(A, "0", purge=True)
    site.fleet.run_command("site-collect", site=B)
    assert site.list_partitions() == {"1": (100, [A])}


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_purge_erases_an_interrupted_append_of_the_same_file_that_was_replaced(site, is_interrupted):
    if is_interrupted:
        site.interrupt_ingest(B, 20)
    else:
        site.ingest_rows([B], 20)
    site.ingest_rows([A], 20, partition="1", replace=True)
    site.drop_partition(A, "1", purge=True)
    site.fleet.run_command("site-collect", site=B)
    assert not site.has_stored_rows(B, 20)


is_not_recorded = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its record would drop a partition")


@pytest.mark.parametrize("has_earlier_partition", [False, pytest.param(True, marks=is_not_recorded)])
def test_purge_erases_an_interrupted_unnamed_replacement_whose_name_was_dropped(site, has_earlier_partition):
    site.ingest_rows([A, B], 100)
    if has_earlier_partition:
        site.ingest_rows([A], 5, partition="earlier")
    site.interrupt_ingest(B, 20, replace=True)
    site.drop_partition(A, "+00000001")
    site.ingest_rows([A], 3, partition="later")
    site.ingest_rows([A], 20, partition="1")
    site.drop_partition(A, "1", purge=True)
    site.fleet.run_command("site-collect", site=B)
    assert site.count_job_rows() == (8 if has_earlier_partition else 3)
    assert not site.has_stored_rows(B, 20)


@pytest.mark.parametrize("is_dropped", [False, True])
def test_purge_erases_an_interrupted_append_whose_name_was_taken(site, is_dropped):
    site.interrupt_ingest(B, 20)
    site.ingest_rows([A], 100)
    if is_dropped:
        site.drop_partition(A, "+00000001")
    site.ingest_rows([A], 20, partition="1")
    site.drop_partition(A, "1", purge=True)
    wait_until(lambda: not site.has_stored_rows(B, 20))
    assert site.list_partitions() == ({} if is_dropped else {"+00000001": (100, [A])})


def test_purge_erases_stale_contents_that_no_version_of_the_site_had(site):
    site.interrupt_ingest(B, 20, partition="1")
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([B, A], 3, partition="2")
    assert site.has_stored_rows(B, 20)
    site.ingest_rows([A], 30, partition="1", purge=True)
    wait_until(lambda: not site.has_stored_rows(B, 20))
    assert site.count_job_rows() == 33


def test_purge_of_other_files_spares_a_stale_append_that_a_job_retains(site):
    site.ingest_rows([A, B], 20)
    job_id = site.run_job()["job_id"]
    site.ingest_rows([A], 100, replace=True)
    site.ingest_rows([A, B], 3, partition="1")
    site.drop_partition(A, "1", purge=True)
    wait_until(lambda: not site.has_stored_rows(B, 3))
    site.fleet.set_node_state(A, "cut")
    assert site.fleet.finish_job(site.fleet.client.rerun_job(job_id))["rerun"]["is_identical"]


def test_purge_of_another_partition_completes_no_interrupted_replacement(site):
    site.ingest_rows([A], 100)
    site.ingest_rows([A], 30, partition="0")
    site.interrupt_ingest(B, 20, replace=True)
    site.drop_partition(A, "0", purge=True)
    site.fleet.run_command("site-collect", site=B)
    assert site.list_partitions() == {"+00000001": (100, [A])}
