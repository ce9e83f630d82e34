"""Which files `run` reads, and which files it leaves in its output directory."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import deltalake
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.product import CommandError, run_command, run_job

ROWS = np.random.default_rng(0).standard_normal((60, 2), np.float32)
TABLE = pa.table(list(ROWS.T), names=["x", "y"])


def write_rows(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(TABLE, directory / name)
    return directory


def list_names(directory):
    return {path.name for path in directory.iterdir()}


def test_spark_directories_and_links_give_each_committed_row_once(tmp_path):
    names = ("east/a/_day=0/part-0.parquet", "east/_day=1/v1/part-0.parquet", "_temporary/0/part-0.parquet")
    directory = write_rows(tmp_path / "input", *names)
    (directory / "_SUCCESS").touch()
    (directory / "east/_day=1/latest").symlink_to("v1")
    (directory / "east/a/README.txt").write_text("Exported nightly.")
    versions = run_job(directory, tmp_path / "output", k=2).report["versions"]
    assert {version["site"]: version["row_count"] for version in versions} == {"east/a": 60, "east/_day=1": 60}

    (directory / "east/b").symlink_to("a")
    with pytest.raises(CommandError, match="named twice"):
        run_job(directory, tmp_path / "output", k=2)


@pytest.mark.parametrize("name", ["_temporary/0", "dt=1/.spark-staging-1"])
def test_directory_with_only_uncommitted_files_is_not_an_empty_input(tmp_path, name):
    directory = write_rows(tmp_path / "input", "east/a/part-0.parquet", f"east/b/{name}/part-0.parquet")
    with pytest.raises(CommandError, match="unfinished write"):
        run_job(directory, tmp_path / "output", k=2)


def test_site_memory_for_many_parquet_columns_does_not_grow_with_its_threads(tmp_path):
    columns = np.random.default_rng(0).standard_normal((128, 400_000), np.float32)
    pq.write_table(pa.table(list(columns), names=[f"x{index}" for index in range(128)]), tmp_path / "rows.parquet")
    reports = [run_job(tmp_path / "rows.parquet", tmp_path / "output", k=2, threads=count).report for count in (1, 8)]
    assert reports[0]["digest"] == reports[1]["digest"]
    assert reports[1]["peak_memory_bytes"]["site"] < 1.5 * reports[0]["peak_memory_bytes"]["site"]


@pytest.mark.parametrize("partition", ["", "dt=1"])
def test_directory_with_only_some_tasks_committed_is_refused(tmp_path, partition):
    table = tmp_path / "input"
    directory = write_rows(table / partition, "part-0.parquet")
    write_rows(table, "_temporary/0/part-1.parquet")
    with pytest.raises(CommandError, match=r"no _SUCCESS file.*unfinished write"):
        run_job(directory, tmp_path / "output", k=2)
    # The marker of an earlier write, to which the unfinished one appends.
    (table / "_SUCCESS").touch()
    os.utime(table / "_SUCCESS", (0, 0))
    with pytest.raises(CommandError, match=r"no _SUCCESS file.*unfinished write"):
        run_job(directory, tmp_path / "output", k=2)
    os.utime(directory / "part-0.parquet", (0, 0))
    assert run_job(directory, tmp_path / "output", k=2).report["point_count"] == len(ROWS)


def test_overwritten_delta_table_is_refused_by_name(tmp_path):
    directory = tmp_path / "input/east/a"
    for _ in range(2):
        deltalake.write_deltalake(directory, TABLE, mode="overwrite")
    for paths in ([tmp_path / "input"], [directory], list(directory.glob("*.parquet"))):
        with pytest.raises(CommandError, match="Delta Lake"):
            run_command("run", *paths, k=2, output_directory=tmp_path / "output")


def test_next_job_removes_the_files_of_the_previous_one(tmp_path):
    directory, output_directory = write_rows(tmp_path / "input", "rows.parquet"), tmp_path / "output"
    run_command("run", directory, k=2, assign=True, output_directory=output_directory)
    run_command("run", directory, k=3, format="parquet", output_directory=output_directory)
    assert not list_names(output_directory) & {"labels.parquet", "centers.npy", "coreset_points.npy"}

    write_rows(output_directory, "labels.parquet")
    run_command("run", directory, k=2, output_directory=output_directory)
    assert "centers.parquet" not in list_names(output_directory)
    assert pq.read_table(output_directory / "labels.parquet") == TABLE
    with pytest.raises(CommandError, match="it is an input file"):
        run_command("run", output_directory / "coreset_points.npy", k=2, output_directory=output_directory)


def test_concurrent_runs_leave_the_files_of_one_job(tmp_path):
    directory, output_directory = write_rows(tmp_path / "input", "rows.parquet"), tmp_path / "output"
    output_directory.mkdir()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda k: run_command("run", directory, k=k, output_directory=output_directory), range(2, 6)))
    report = json.loads((output_directory / "report.json").read_text())
    assert len(np.load(output_directory / "centers.npy")) == report["center_count"]


def test_solve_resolves_unix_times(tmp_path):
    options = {"points": tmp_path / "points.npy", "k": 50, "output": tmp_path / "centers.npy"}
    times = 1.8e9 + 18 * np.arange(50)
    np.save(options["points"], times.repeat(12) + np.tile([-1, 1], 300))
    run_command("solve", **options)
    np.testing.assert_allclose(np.sort(np.load(options["output"]).ravel()), times, rtol=0, atol=1e-3)
