"""A cluster of three sites that tests drive with the `coreset` command.

A test module imports the fixture `cluster`, and imports or defines the fixture `input_directory`.
"""

import json
import os
import signal
import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from mixture_rows import K

from harness.product import CommandError, build_command, read_output, run_command

SITES = ("east/a", "east/b", "west/c")
SITE_ROW_COUNT = 500


@pytest.fixture
def input_directory(tmp_path):
    random = np.random.default_rng(0)
    for site in SITES:
        (tmp_path / "input" / site).mkdir(parents=True)
        np.save(tmp_path / "input" / site / "rows.npy", random.normal(size=(SITE_ROW_COUNT, 6)).astype(np.float32))
    return tmp_path / "input"


class Cluster:
    def __init__(self, directory):
        self.directory = directory

    def run_command(self, *arguments, **options):
        return run_command(*arguments, config=self.directory / "cluster.toml", **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, json=True, **options))

    def expect_failure(self, exit_status, message, *arguments, **options):
        with pytest.raises(CommandError, match=message) as failure:
            self.run_command(*arguments, **options)
        assert failure.value.exit_status == exit_status

    def set_node_state(self, node, state):
        run_command("cluster", "link", directory=self.directory, node=node, state=state)

    def kill_coordinator(self):
        nodes = json.loads(run_command("cluster", "status", directory=self.directory, json=True))["nodes"]
        os.kill(next(node["process_id"] for node in nodes if node["role"] == "coordinator"), signal.SIGKILL)


@pytest.fixture
def cluster(request, tmp_path, input_directory):
    """An indirect parameter holds further options of `cluster up`."""
    cluster = Cluster(tmp_path / "cluster")
    options = {"directory": cluster.directory, "layout": input_directory, "threads": 2} | getattr(request, "param", {})
    command = build_command("cluster", "up", **options)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            for site in SITES:
                cluster.run_command("ingest", input_directory / site / "rows.npy", site=site)
            yield cluster
        finally:
            process.terminate()


def write_sites(directory, rows):
    for site, site_rows in zip(SITES, np.split(rows, [len(rows) // 10, len(rows) // 2]), strict=True):
        (directory / site).mkdir(parents=True, exist_ok=True)
        np.save(directory / site / "rows.npy", site_rows)
    return directory


def replace_rows(cluster, directory, rows):
    write_sites(directory, rows)
    for site in SITES:
        cluster.run_command("ingest", directory / site / "rows.npy", site=site, replace=True)


def submit_job(cluster, **options):
    return cluster.run_json("submit", wait=True, **({"k": K} | options))["job_id"]


def fetch_job(cluster, job_id):
    cluster.run_command("fetch", job_id, output_directory=cluster.directory / job_id)
    return read_output(cluster.directory / job_id)


def export_labels(cluster, job_id):
    tables = []
    for site in SITES:
        cluster.run_command("export-labels", job_id, site=site, output=cluster.directory / "labels.parquet")
        tables.append(pq.read_table(cluster.directory / "labels.parquet"))
    return pa.concat_tables(tables)
