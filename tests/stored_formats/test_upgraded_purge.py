"""Release 6a70870 wrote `upgrade-2`: two ingests of the partition "day", the second with --purge."""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from fixture_values import CLUSTER_OPTIONS

import coreset
from harness.product import BINARY_DIRECTORY, run_command


@pytest.mark.parametrize("fault", [None, "damage", "older_disk"])
def test_repair_applies_a_stored_purge_to_no_later_rows(tmp_path, monkeypatch, fault):
    monkeypatch.setenv("CORESET_PROGRAM", str(BINARY_DIRECTORY / "coreset"))
    directory = shutil.copytree(Path(__file__).parent / "upgrade-2/cluster", tmp_path / "cluster")
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        options = {"site": cluster.site_names[0], "partition": "day", "config_path": cluster.config_path}
        job_id = cluster.client.submit_job(1, allow_empty_sites=True)["job_id"]
        cluster.client.wait_for_job(job_id)
        coreset.ingest_rows(2 * np.eye(2), **options)
    if fault == "older_disk":
        disk_copy = shutil.copytree(directory / "nodes", tmp_path / "copy")
        with coreset.LocalCluster(directory, **CLUSTER_OPTIONS):
            coreset.ingest_rows(3 * np.eye(2), **options)
        shutil.rmtree(directory / "nodes")
        disk_copy.rename(directory / "nodes")
    with closing(sqlite3.connect(directory / "jobs.sqlite")) as store, store:
        for table in ("catalog_sites", "catalog_site_copies") if fault == "damage" else ():
            store.execute(f"UPDATE {table} SET value = substr(value, 2)")
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        run_command("site-accept", config=cluster.config_path, site=options["site"])
        assert cluster.client.wait_for_job(cluster.client.rerun_job(job_id)["job_id"])["state"] == "done"
