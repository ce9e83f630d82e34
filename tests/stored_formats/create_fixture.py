"""Writes a new fixture with the current programs: create_fixture.py DIRECTORY. Existing fixtures never change."""

import json
import os
import shutil
import sqlite3
import sys
import tempfile
import time
from contextlib import chdir, closing
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from fixture_values import SITE_COUNT, read_job, read_labels

import coreset
from harness.product import BINARY_DIRECTORY, run_command


def ingest_version(cluster, site, dataset, ids, random):
    """Returns the rows by ID. The input path is relative because the manifest stores it."""
    rows = random.integers(-999, 999, size=(len(ids), 3)) / 8
    pq.write_table(pa.table({"id": ids, "x": rows[:, 0], "y": rows[:, 1], "z": rows[:, 2]}), "rows.parquet")
    run_command("ingest", "rows.parquet", site=site, config=cluster.config_path, dataset=dataset, id_column="id")
    return list(zip(ids, rows.tolist(), strict=True))


def ingest_heavy_tailed_rows(cluster, random):
    """The row weights differ enough to use several precision tiers."""
    centers = 20 * random.normal(size=(4, 48))
    for site in cluster.site_names:
        noise = random.normal(size=(40_000, 48)) * (1 + random.pareto(2.5, size=(40_000, 1)))
        rows = centers[random.integers(4, size=len(noise))] + noise
        coreset.ingest_rows(rows.astype(np.float32), site=site, config_path=cluster.config_path, dataset="sampled")


def populate_cluster(cluster):
    """Returns the expected values."""
    client, random = cluster.client, np.random.default_rng(0)
    site = cluster.site_names[0]
    expected = {"site": site, "rows": {}, "jobs": {}, "labels": {}}

    def record_job(name, submit, *arguments, **options):
        job_id = client.wait_for_job(submit(*arguments, idempotency_key=name, **options)["job_id"])["job_id"]
        expected["jobs"][name] = {"job_id": job_id, "values": read_job(client, job_id)}
        return job_id

    for dataset, ids in {"strings": [f"é-{index}" for index in range(12)], "integers": list(range(-6, 6))}.items():
        rows = [row for part in (ids[:7], ids[7:]) for row in ingest_version(cluster, site, dataset, part, random)]
        expected["rows"][dataset] = rows
        job_id = record_job(f"exact-{dataset}", client.submit_job, 3, dataset=dataset, allow_empty_sites=True)
        assign_job_id = record_job(f"assign-{dataset}", client.assign_labels, job_id)
        expected["labels"][assign_job_id] = read_labels(cluster, assign_job_id, site, ".")
    record_job("standardized", client.submit_job, 3, dataset="strings", standardize=True, allow_empty_sites=True)
    np.save("times.npy", np.float32(1.7e9 + 128 * np.arange(12)))
    run_command("ingest", "times.npy", site=site, config=cluster.config_path, dataset="times")
    record_job("float64-centers", client.submit_job, 3, dataset="times", allow_empty_sites=True)
    expected["versions"] = {dataset: client.list_versions(dataset) for dataset in expected["rows"]}

    # Only the results of this dataset are kept, since its rows take 15 MB.
    small_directories = set(Path().glob("cluster/nodes/*/store/dataset-*"))
    ingest_heavy_tailed_rows(cluster, random)
    job_id = record_job("lossy", client.submit_job, 4, dataset="sampled", epsilon=0.1)
    record_job("reclustered", client.recluster_job, job_id, 2)
    return expected, set(Path().glob("cluster/nodes/*/store/dataset-*")) - small_directories


def wait_until_checkpoints_are_deleted():
    with closing(sqlite3.connect("cluster/jobs.sqlite")) as database:
        while database.execute("SELECT 1 FROM jobs WHERE is_released = 0").fetchall():
            time.sleep(0.1)


def create_fixture(directory):
    directory.mkdir()
    with tempfile.TemporaryDirectory() as scratch_directory, chdir(scratch_directory):
        with coreset.LocalCluster("cluster", site_count=SITE_COUNT, thread_count=2) as cluster:
            expected, large_directories = populate_cluster(cluster)
            wait_until_checkpoints_are_deleted()
        for path in large_directories:
            shutil.rmtree(path)
        for path in Path("cluster").glob("nodes/*/store"):
            shutil.copytree(path, directory / path)
        with closing(sqlite3.connect("cluster/jobs.sqlite")) as database:
            database.execute("VACUUM INTO ?", [str(directory / "cluster" / "jobs.sqlite")])
    (directory / "expected.json").write_text(json.dumps(expected) + "\n")


if __name__ == "__main__":
    os.environ["CORESET_PROGRAM"] = str(BINARY_DIRECTORY / "coreset")
    create_fixture(Path(sys.argv[1]).absolute())
