"""The rules that judge partition names, unfinished writes and compacted files."""

from contextlib import suppress

import pyarrow.parquet as pq
import pytest
from fleet import make_rows, write_table

import coreset


def drop_before(fleet, names, bound):
    for seed, name in enumerate(names):
        fleet.ingest_rows(fleet.A, make_rows(3, seed), partition=name)
    fleet.finish_operation(fleet.client.drop_partitions(before=bound, sites=[fleet.A]))


@pytest.mark.parametrize(
    "names",
    [("123120292300", "010120300000"), ("Mon-31-Dec-2029", "Fri-04-Jan-2030"), ("31-12-29", "01-01-30"), ("52", "1")],
)
def test_drop_before_keeps_a_later_date_with_a_trailing_year(fleet, names):
    with suppress(coreset.InvalidArgumentError):
        drop_before(fleet, names, names[0])
    assert names[1] in fleet.list_partition_names()[0]


LEADING_YEAR = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the days could be the years 2031 and 2030")


@pytest.mark.parametrize(
    "names",
    [("12-31", "01-01"), ("31-12", "01-01"), pytest.param(("31-03-30", "30-04-30"), marks=LEADING_YEAR)],
    ids=str,
)
def test_drop_before_keeps_the_later_of_two_days_that_one_command_added(fleet, tmp_path, names):
    for seed, name in enumerate(names):
        write_table(tmp_path / f"table/dt={name}/part-0.parquet", embedding=make_rows(3, seed).tolist())
    fleet.ingest_rows(fleet.A, tmp_path / "table")
    with suppress(coreset.InvalidArgumentError):
        fleet.finish_operation(fleet.client.drop_partitions(before=names[0], sites=[fleet.A]))
    assert names[1] in fleet.list_partition_names()[0]


def test_drop_before_accepts_hours_whose_digits_resemble_a_year(fleet):
    names = ["29122000", "29122001", "30012000", "30012001"]  # YYMMDDHH
    drop_before(fleet, names, names[2])
    assert fleet.list_partition_names()[0] == names[2:]


def test_finished_day_without_rows_does_not_block_a_later_day(fleet, tmp_path):
    directory = tmp_path / "table"
    path = write_table(directory / "dt=1/part-0.parquet", embedding=make_rows(10).tolist())
    (directory / "dt=2").mkdir()
    pq.write_table(pq.read_table(path, partitioning=None).slice(0, 0), directory / "dt=2/part-0.parquet")
    (directory / "dt=2/_SUCCESS").touch()
    fleet.ingest_rows(fleet.A, directory)
    write_table(directory / "dt=3/part-0.parquet", embedding=make_rows(11).tolist())
    write_table(directory / ".spark-staging-1/dt=4/part-0.parquet", embedding=make_rows(12).tolist())
    assert fleet.ingest_rows(fleet.A, directory)["added_partitions"] == ["3"]


def test_compaction_into_two_files_beside_a_new_file_adds_no_row_twice(fleet, tmp_path):
    def ingest_files(name, *file_ids, **options):
        for index, ids in enumerate(file_ids):
            write_table(tmp_path / name / f"{index}.parquet", shopper=ids, embedding=[[key / 8, 1.0] for key in ids])
        fleet.ingest_rows(fleet.A, tmp_path / name, partition="1", id_column="shopper", **options)

    ingest_files("day", [1])
    ingest_files("first", [2, 3], append=True)
    ingest_files("second", [4, 5], append=True)
    with suppress(coreset.ConflictError):
        ingest_files("compacted", [2, 3, 4], [5], [6], append=True)
    assert fleet.client.list_partitions()[0]["row_count"] in (5, 6)
