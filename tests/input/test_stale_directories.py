"""Directories that themselves show that they are stale or incomplete."""

import os
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import coreset


def write_parts(directory, names, row_count=100):
    """Returns the footers."""
    footers = []
    for index, name in enumerate(names):
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        values = np.random.default_rng(index).normal(size=row_count)
        table = pa.table({"name": pa.array([f"{name}/{row}" for row in range(row_count)], pa.string()), "x": values})
        if name.endswith(".arrow"):
            with pa.ipc.new_stream(directory / name, table.schema) as writer:
                writer.write_table(table)
        else:
            pq.write_table(table, directory / name, metadata_collector=footers)
            footers[-1].set_file_path(name)
    return footers


def write_summarized_parts(directory, names):
    footers = write_parts(directory, names)
    pq.write_metadata(footers[0].schema.to_arrow_schema(), directory / "_metadata", metadata_collector=footers)


def count_rows(source):
    return len(coreset.CoresetKMeans(1).fit(np.zeros((1, 1))).predict(source, id_column="name"))


@pytest.mark.parametrize("names", [["part.0.parquet", "part.1.parquet"], ["day=1/0.parquet", "day=2/0.parquet"]])
def test_summary_must_list_the_files_of_its_directory(fleet, tmp_path, names):
    write_summarized_parts(directory := tmp_path / "rows", names)
    write_parts(directory, ["day=3/empty.parquet"], row_count=0)
    assert count_rows(directory) == 200
    write_parts(directory, [stale_name := names[0].replace("0", "7")])
    with pytest.raises(coreset.InvalidArgumentError, match=f"_metadata does not list path=.*{stale_name}"):
        fleet.ingest_rows(fleet.A, directory, id_column="name")
    (directory / stale_name).unlink()
    (directory / names[1]).unlink()
    with pytest.raises(coreset.InvalidArgumentError, match=f"_metadata lists the missing path=.*{names[1]}"):
        count_rows(directory)


@pytest.mark.parametrize("day", ["day=1", "2030/1"])
def test_summary_applies_to_a_subdirectory_that_it_lists(fleet, tmp_path, day):
    write_summarized_parts(table := tmp_path / "rows", [f"{day}/0.parquet", f"{day}0/0.parquet"])
    write_parts(table, [f"{day}0/stale.parquet", "later/0.parquet"])
    assert count_rows(table / day) == count_rows(table / "later") == 100
    with pytest.raises(coreset.InvalidArgumentError, match=r"_metadata does not list path=.*stale"):
        fleet.ingest_rows(fleet.A, table / f"{day}0", id_column="name")


@pytest.mark.parametrize(
    ("names", "message"),
    [
        (["t-00000-of-00002.parquet", "t-00001-of-00002.parquet", "t-00002-of-00003.parquet"], "different writes"),
        ([f"t-00000-of-00001-{digit * 16}.parquet" for digit in "ab"], "different writes"),
        (["shop-train.arrow", "cache-0123456789abcdef.arrow"], "cache-0123456789abcdef.arrow: it is a Hugging Face"),
    ],
)
def test_parts_of_different_writes_are_refused_even_if_they_are_named(tmp_path, names, message):
    write_parts(tmp_path, names)
    paths = [tmp_path / name for name in names]
    for source in (tmp_path, paths):
        with pytest.raises(coreset.InvalidArgumentError, match=message):
            count_rows(source)
    assert count_rows(paths[:-1]) == 100 * len(paths[:-1])
    assert count_rows(paths[-1:]) == 100


def test_named_files_are_all_or_none_of_those_in_a_summary(tmp_path):
    write_summarized_parts(tmp_path, ["dt=1/0.parquet", "dt=1/1.parquet", "dt=1/2.parquet"])
    write_parts(tmp_path, ["dt=1/3.parquet", "dt=1/4.parquet"])
    paths = sorted(tmp_path.glob("dt=1/*.parquet"))
    assert count_rows(paths[:2]) == count_rows(paths[3:]) == 200
    with pytest.raises(coreset.InvalidArgumentError, match=r"_metadata does not list path=.*3\.parquet"):
        count_rows(paths)


@pytest.mark.parametrize(
    ("names", "message"),
    [
        (["t-00000-of-00003.parquet", "t-00002-of-00003.parquet"], "shard_count=3, but file_count=2"),
        (["part_1_of_3.parquet", "part_2_of_3.parquet"], "shard_count=3, but file_count=2"),
        (["a/t-000-of-002.parquet", "a/t-001-of-002.parquet", "b/t-000-of-002.parquet"], "missing shards"),
        (["day=0/t-00000-of-00002.parquet", "day=1/t-00001-of-00002.parquet"], "missing shards"),
        ([f"cache-0123456789abcdef_{index}.arrow" for index in (0, 1)], "it is a Hugging Face cache file"),
    ],
)
def test_missing_shards_and_cache_files_are_refused_unless_the_files_are_named(tmp_path, names, message):
    write_parts(tmp_path, names)
    with pytest.raises(coreset.InvalidArgumentError, match=message):
        count_rows(tmp_path)
    assert count_rows([tmp_path / name for name in names]) == 100 * len(names)


@pytest.mark.parametrize(
    "names",
    [
        ["train-00000-of-00002.parquet", "train-00001-of-00002.parquet", "test-00000-of-00001.parquet"],
        ["east/a/t-00000-of-00002.parquet", "west/b/t-00001-of-00002.parquet"],
        ["day=0/east/t-00000-of-00002.parquet", "day=0/west/t-00001-of-00002.parquet"],
        ["week_1_of_52.parquet", "top_10_of_2030.parquet"],
    ],
)
def test_complete_shards_are_read(tmp_path, names):
    write_parts(tmp_path, names)
    assert count_rows(tmp_path) == 100 * len(names)


def test_uncommitted_databricks_write_is_refused(tmp_path):
    write_parts(tmp_path, ["part-0.parquet"])
    (tmp_path / "_started_17").touch()
    with pytest.raises(coreset.UnavailableError, match="no _committed_17"):
        count_rows(tmp_path)
    (tmp_path / "_committed_17").touch()
    assert count_rows(tmp_path) == 100


UNFINISHED_ENTRIES = [
    "_temporary/0/task_0/dt=2/part-0.parquet",
    ".spark-staging-1/dt=2/part-0.parquet",
    "dt=2/_started_1",
    "dt=2/.part-0.parquet.x7Kq2a",
    "dt=2/hour=0/.part-0-0.inprogress",
    "dt=2/part-0.csv",
]


def test_day_that_is_still_being_written_is_no_day_without_rows(fleet, tmp_path):
    for index, entry in enumerate(UNFINISHED_ENTRIES):
        table = tmp_path / f"table-{index}"
        (table / "dt=2").mkdir(parents=True)
        (table / "_SUCCESS").touch()
        os.utime(table / "_SUCCESS", (0, 0))
        (table / entry).parent.mkdir(parents=True, exist_ok=True)
        (table / entry).touch()
        for path in (table, table / "dt=2"):
            with pytest.raises(coreset.UnavailableError, match=r"unfinished write|no _committed_1"):
                fleet.ingest_rows(fleet.A, path)
    assert fleet.list_partition_names() == [[], [], []]


@pytest.mark.parametrize("name", ["part-0.parquet", "part-0.arrow", "part-0.csv"])
def test_part_without_rows_hides_no_unfinished_write(fleet, tmp_path, name):
    table = tmp_path / "table"
    write_parts(table / "dt=2", [name], row_count=0)
    if name.endswith(".csv"):
        (table / "dt=2" / name).write_text("name,x\n")
    (table / f"dt=2/.{name}.crc").write_text("checksum")
    for entry in ("dt=2/.part-1.Xy12Zq", "dt=2/.hive-staging_1/part-1", ".spark-staging-1/part-1", "dt=2/a._COPYING_"):
        (table / entry).parent.mkdir(exist_ok=True)
        (table / entry).write_text("rows")
        for path, partition in ((table, None), (table / "dt=2", "2")):
            with pytest.raises(coreset.UnavailableError, match="unfinished write"):
                fleet.ingest_rows(fleet.A, path, id_column="name", partition=partition)
        (table / entry).unlink()
    fleet.ingest_rows(fleet.A, table, id_column="name")
    assert fleet.list_partition_names() == [["2"], [], []]


def test_csv_part_that_has_no_bytes_yet_is_awaited(fleet, tmp_path):
    (directory := tmp_path / "dt=2").mkdir()
    (directory / "part-0.csv").write_text("x,y\n1.5,2.5\n")
    (directory / "part-1.csv").touch()
    with pytest.raises(coreset.UnavailableError):
        fleet.ingest_rows(fleet.A, directory)
    (directory / "_SUCCESS").touch()
    os.utime(directory / "_SUCCESS", (0, 0))
    assert fleet.ingest_rows(fleet.A, directory)["added_row_count"] == 1


def test_day_that_exists_only_in_the_staging_directory_is_retryable(fleet, tmp_path):
    (tmp_path / "table").mkdir()
    with pytest.raises(coreset.InvalidArgumentError):
        fleet.ingest_rows(fleet.A, tmp_path / "table/dt=2")
    write_parts(tmp_path / "table", ["_temporary/0/dt=2/part-0.parquet"])
    with pytest.raises(coreset.UnavailableError, match="unfinished write"):
        fleet.ingest_rows(fleet.A, tmp_path / "table/dt=2")


def test_finished_day_without_rows_is_ingested(fleet, tmp_path):
    days = [[], [".gitkeep", ".DS_Store"], ["part-0.csv", ".part-0.csv.crc", "_SUCCESS", "._SUCCESS.crc"]]
    for index, names in enumerate(days):
        (directory := tmp_path / f"table/dt={index}").mkdir(parents=True)
        for name in names:
            (directory / name).touch()
    fleet.ingest_rows(fleet.A, tmp_path / "table")
    assert fleet.list_partition_names() == [["0", "1", "2"], [], []]


def test_csv_part_of_an_uncommitted_databricks_write_is_refused(tmp_path):
    (tmp_path / "part-0.csv").write_text("x,y\n1.5,2\n3,4.5\n")
    (tmp_path / "_started_17").touch()
    with pytest.raises(coreset.UnavailableError, match="no _committed_17"):
        count_rows(tmp_path)


def test_copy_of_a_file_with_ids_is_refused(fleet, tmp_path):
    write_parts(directory := tmp_path / "rows", ["day=1/a.parquet", "day=1/b.parquet"])
    write_parts(directory, ["day=1/empty-1.parquet", "day=1/empty-2.parquet"], row_count=0)
    shutil.copytree(directory / "day=1", directory / "day=2")
    assert count_rows(directory) == 400
    shutil.copy(directory / "day=1/a.parquet", directory / "day=1/a (1).parquet")
    with pytest.raises(coreset.InvalidArgumentError, match="same bytes"):
        count_rows(directory)
    with pytest.raises(coreset.InvalidArgumentError, match="same bytes"):
        fleet.ingest_rows(fleet.A, directory, id_column="name")
