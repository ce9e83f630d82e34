"""python/examples/nightly.py, through three nights with a late site, a cancellation and a backfill."""

import json
import os
import subprocess
import sys

import pyarrow.parquet as pq
from fleet import Fleet, make_rows
from interface_support import REPOSITORY

from polling import wait_until

A, B, C = Fleet.SITES
SCRIPT_PATH = REPOSITORY / "python/examples/nightly.py"


def make_environment(fleet):
    return {**os.environ, "CORESET_CONFIG": str(fleet.config_path), "PYTHONPATH": str(REPOSITORY / "python")}


def test_nights_survive_a_late_site_and_a_backfill_and_keep_the_segment_ids(fleet, rows, tmp_path):
    environment = make_environment(fleet)

    def start_step(day, *arguments):
        options = [f"--date=2030-01-0{day}", "--window-days=2", f"--output-directory={tmp_path / 'nights'}"]
        command = [sys.executable, SCRIPT_PATH, *options, *arguments]
        return subprocess.Popen(command, env=environment)

    def run_step(day, *arguments):
        assert start_step(day, *arguments).wait() == 0

    def ingest_day(day, sites=Fleet.SITES):
        """Returns the exit code."""
        return start_step(day, "ingest", "--id-column=shopper", fleet.write_day(day, rows, sites)).wait()

    def finish_night(day, *arguments):
        """Returns the row count, and the label of each shopper of site A."""
        run_step(day, "cluster", "--k=4", *arguments)
        run_step(day, "export", fleet.output_root / "{site}.parquet")
        labels = pq.read_table(fleet.output_root / f"{A}.parquet").to_pydict()
        report = json.loads((tmp_path / f"nights/2030-01-0{day}/report.json").read_text())
        return report["point_count"], dict(zip(labels["id"], labels["label"], strict=True))

    assert ingest_day(1, [A, B]) == 2
    assert start_step(1, "cluster", "--k=4", "--site-timeout-seconds=1").wait() == 3
    process = start_step(1, "cluster", "--k=4")
    fleet.client.cancel_job(wait_until(lambda: fleet.client.list_jobs()[:-1])[0]["job_id"])
    assert process.wait() == 6
    assert ingest_day(1, [C]) == 0
    row_count, first_labels = finish_night(1)
    assert (row_count, len(set(first_labels.values()))) == (300, 4)

    for day in (2, 3):
        assert ingest_day(day) == 0
    expected_labels = {shopper: first_labels[shopper % 4] for shopper in range(100, 300)}
    assert finish_night(3) == (600, expected_labels)
    job_count = len(fleet.client.list_jobs())
    run_step(3, "cluster", "--k=4")
    assert len(fleet.client.list_jobs()) == job_count
    run_step(1, "cluster", "--k=4", "--revision=1")
    run_step(3, "cluster", "--k=4")
    assert len(fleet.client.list_jobs()) == job_count + 2

    run_step(3, "expire")
    names = [partition["name"] for partition in fleet.client.list_partitions()[0]["partitions"]]
    assert names == ["2030-01-02", "2030-01-03"]
    path = fleet.input_root / B / "dt=2030-01-02/part-0.parquet"
    pq.write_table(pq.read_table(path)[:60], path)
    assert ingest_day(2, sites=[]) == 0
    assert finish_night(3, "--revision=1") == (560, expected_labels)


def test_expire_keeps_partitions_whose_names_are_not_days(fleet):
    for index, name in enumerate([None, "1-reference", "2029-12-31", "2030-01-31"]):
        fleet.ingest_rows(A, make_rows(10, index), partition=name)
    command = [sys.executable, SCRIPT_PATH, "--date=2030-01-31", "expire"]
    subprocess.run(command, env=make_environment(fleet), check=True)
    names = [partition["name"] for partition in fleet.client.list_partitions()[0]["partitions"]]
    assert names == ["+00000001", "1-reference", "2030-01-31"]
