"""ingest --partition DAY --append."""

from contextlib import suppress

import numpy as np
import pyarrow.parquet as pq
import pytest
from fleet import Fleet, make_rows, write_table

import coreset

A, B, C = Fleet.SITES
DAY_1, DAY_2 = "2030-01-01", "2030-01-02"


def write_late_rows(directory, ids):
    return write_table(directory / "late.parquet", shopper=ids, embedding=np.outer(ids, np.ones(6) / 512).tolist())


def get_row_counts(fleet, site=A):
    (entry,) = (entry for entry in fleet.client.list_partitions() if entry["site"] == site)
    return {partition["name"]: partition["row_count"] for partition in entry["partitions"]}


def test_late_rows_at_some_sites_are_part_of_their_day_in_ranges_labels_and_drops(fleet, rows):
    for day in (1, 2):
        fleet.finish_operation(fleet.client.ingest_files(fleet.write_day(day, rows), id_column="shopper"))
    late_root = fleet.input_root / "late"
    write_late_rows(late_root / A, [2000, 2001, 2002])
    write_late_rows(late_root / C, [2003])
    (late_root / B).mkdir()
    options = {"all_sites": True, "partition": DAY_1, "append": True, "id_column": "shopper", "register": True}
    assert [fleet.run_json("ingest", f"{late_root}/{{site}}", **options)["added_row_count"] for _ in range(2)] == [4, 0]
    # The day's own ingest may be repeated too.
    operation = fleet.client.ingest_files(f"{fleet.input_root}/{{site}}", id_column="shopper")
    assert fleet.finish_operation(operation)["removed_row_count"] == 0

    assert fleet.run_job(first_partition=DAY_2)["point_count"] == 300
    report = fleet.run_job(first_partition=DAY_1, last_partition=DAY_1)
    assert (report["point_count"], report["last_partition_read"]) == (304, DAY_1)
    labels = fleet.finish_job(fleet.client.assign_labels(fleet.run_job()["job_id"]))
    output = f"{fleet.output_root}/{{site}}.parquet"
    fleet.finish_operation(fleet.client.export_labels(labels["job_id"], output, last_partition=DAY_1))
    table = pq.read_table(fleet.output_root / f"{A}.parquet").to_pydict()
    assert table["id"] == [2000, 2001, 2002, *range(100)]
    assert set(table["partition"]) == {DAY_1}

    assert fleet.finish_operation(fleet.client.drop_partitions(before=DAY_2))["removed_row_count"] == 304
    assert fleet.list_partition_names() == [[DAY_2]] * 3
    with pytest.raises(coreset.ConflictError, match="superseded"):
        fleet.ingest_rows(A, late_root / A, partition=DAY_1, append=True, id_column="shopper")


def test_an_append_counts_once_and_ends_with_its_partition(fleet):
    first, second = make_rows(5), make_rows(7)
    with pytest.raises(coreset.NotFoundError, match="without --append first"):
        fleet.ingest_rows(A, first, partition=DAY_1, append=True)
    for day in (DAY_1, DAY_2):
        fleet.ingest_rows(A, make_rows(20), partition=day)
    for late_rows in (first, second, first, first[::-1], make_rows(20)):
        fleet.ingest_rows(A, late_rows, partition=DAY_1, append=True)
    for _ in range(2):
        fleet.ingest_rows(A, first, partition=DAY_1, append=True, key="again")
        fleet.ingest_rows(A, first, partition=DAY_2, append=True)
    appends = {f"+{DAY_1}+00000001": 5, f"+{DAY_1}+00000002": 7, f"+{DAY_1}+00000003": 5}
    assert get_row_counts(fleet) == {DAY_1: 20, **appends, DAY_2: 20, f"+{DAY_2}+00000001": 5}

    assert fleet.ingest_rows(A, make_rows(30), partition=DAY_1)["removed_row_count"] == 37
    with pytest.raises(coreset.ConflictError, match="superseded"):
        fleet.ingest_rows(A, second, partition=DAY_1, append=True)
    fleet.ingest_rows(A, make_rows(9), partition=DAY_1, append=True)
    fleet.ingest_rows(A, make_rows(20), partition=DAY_2, purge=True)
    assert get_row_counts(fleet) == {DAY_1: 30, f"+{DAY_1}+00000004": 9, DAY_2: 20}
    assert not any(first[0].tobytes() in path.read_bytes() for path in fleet.get_disk(A).rglob("*.rows"))
    with pytest.raises(coreset.InvalidArgumentError, match="marks unnamed"):
        fleet.ingest_rows(A, second, partition=f"+{DAY_1}+00000009")


def test_a_changed_directory_replaces_only_late_rows_that_came_from_it(fleet, tmp_path):
    day = tmp_path / f"dt={DAY_1}"
    write_late_rows(day / "first", [1, 2, 3])
    options = {"id_column": "shopper"}
    fleet.ingest_rows(A, day, **options)
    fleet.ingest_rows(A, write_late_rows(day / "second", [4]), partition=DAY_1, append=True, **options)
    fleet.ingest_rows(A, day, **options)
    assert get_row_counts(fleet) == {DAY_1: 4}

    fleet.ingest_rows(A, write_late_rows(tmp_path / "elsewhere", [5]), partition=DAY_1, append=True, **options)
    write_late_rows(day / "third", [6])
    with pytest.raises(coreset.ConflictError, match="another directory"):
        fleet.ingest_rows(A, day, **options)
    assert sum(get_row_counts(fleet).values()) == 5


def test_a_name_that_resembles_an_append_is_a_partition_of_its_own(fleet):
    name = f"{DAY_1}+00000001"
    for partition in (DAY_1, name):
        fleet.ingest_rows(A, make_rows(20), partition=partition, key=partition)
        fleet.ingest_rows(A, make_rows(5, 1), partition=partition, append=True)
    assert list(get_row_counts(fleet)) == [DAY_1, f"+{name}", name, f"+{name}+00000001"]
    fleet.ingest_rows(A, make_rows(30, 2), partition=DAY_1)
    assert get_row_counts(fleet) == {DAY_1: 30, name: 20, f"+{name}+00000001": 5}


@pytest.mark.parametrize("options", [{"partition": DAY_1, "append": True}, {}], ids=["late", "unnamed"])
def test_rewritten_and_compacted_files_add_no_row_twice(fleet, tmp_path, options):
    fleet.ingest_rows(A, write_late_rows(tmp_path / "day", [1, 2]), partition=DAY_1, id_column="shopper")

    def append_rows(directory_name, ids, register=False):
        path = write_late_rows(tmp_path / directory_name, ids)
        return fleet.ingest_rows(A, path, id_column="shopper", register=register, **options)["added_row_count"]

    # The path of a copied file may be reused.
    assert [append_rows("copied", [shopper]) for shopper in (3, 4, 5)] == [1, 1, 1]
    assert [append_rows("compacted", ids) for ids in ([3, 4], [5, 4], [3, 4, 5], [1, 2, 3, 4, 5])] == [0] * 4
    assert append_rows("registered", [6], register=True) == 1
    with pytest.raises(coreset.ConflictError, match="was rewritten"):
        append_rows("registered", [6, 7], register=True)
    assert sum(get_row_counts(fleet).values()) == 6


@pytest.mark.parametrize("options", [{"partition": DAY_1, "append": True}, {}], ids=["late", "unnamed"])
def test_a_compacted_file_beside_another_file_adds_no_row_twice(fleet, tmp_path, options):
    fleet.ingest_rows(A, write_late_rows(tmp_path / "day", [1]), partition=DAY_1, id_column="shopper")

    def append_files(*file_ids):
        directory = tmp_path / "_".join(str(sum(ids)) for ids in file_ids)
        for index, ids in enumerate(file_ids):
            write_late_rows(directory / str(index), ids)
        return fleet.ingest_rows(A, directory, id_column="shopper", **options)["added_row_count"]

    assert [append_files([2]), append_files([3], [4]), append_files([5]), append_files([6])] == [1, 2, 1, 1]
    for compacted_ids in ([2, 3, 4], [5, 4]):
        with pytest.raises(coreset.ConflictError, match="is new, but"):
            append_files(compacted_ids, [7])
    assert append_files([2, 3], [5, 6]) == 0
    assert sum(get_row_counts(fleet).values()) == 6


def test_an_append_to_a_purged_partition_or_after_a_later_append_needs_a_later_version(fleet):
    fleet.ingest_rows(A, make_rows(20), partition=DAY_1)
    version = fleet.ingest_rows(A, make_rows(19), partition=DAY_1, purge=True)["version"]
    options = {"partition": DAY_1, "append": True}
    with pytest.raises(coreset.ConflictError, match=f"purged.*--if-version {version}"):
        fleet.ingest_rows(A, make_rows(5, 1), **options)
    for _ in range(2):
        fleet.ingest_rows(A, make_rows(5, 1), if_version=version, **options)
    with pytest.raises(coreset.ConflictError, match="after --if-version"):
        fleet.ingest_rows(A, make_rows(7, 2), if_version=version, **options)
    assert sum(get_row_counts(fleet).values()) == 24


def test_only_a_deliberate_empty_ingest_removes_the_late_rows_of_an_empty_day(fleet, tmp_path):
    (directory := tmp_path / "empty").mkdir()
    fleet.ingest_rows(A, directory, partition=DAY_1)
    fleet.ingest_rows(A, make_rows(5), partition=DAY_1, append=True)
    assert fleet.ingest_rows(A, directory, partition=DAY_1)["removed_row_count"] == 0
    with pytest.raises(coreset.ConflictError, match="new --key"):
        fleet.ingest_rows(A, directory, partition=DAY_1, allow_empty=True)
    assert fleet.ingest_rows(A, directory, partition=DAY_1, allow_empty=True, key="omit")["removed_row_count"] == 5
    assert get_row_counts(fleet) == {DAY_1: 0}


def test_a_copied_file_that_has_grown_adds_its_earlier_rows_only_once(fleet, tmp_path):
    options = {"partition": DAY_1, "id_column": "shopper"}
    fleet.ingest_rows(A, write_late_rows(tmp_path / "day", [1]), **options)
    fleet.ingest_rows(A, write_late_rows(tmp_path, [2]), append=True, **options)
    with suppress(coreset.ConflictError):
        fleet.ingest_rows(A, write_late_rows(tmp_path, [2, 3]), append=True, **options)
    assert sum(get_row_counts(fleet).values()) <= 3
