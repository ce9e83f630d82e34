"""Writes a new fixture with the current programs: create_fixture.py DIRECTORY. Existing fixtures never change."""

import json
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from contextlib import chdir, closing
from pathlib import Path

import numpy as np
import pyarrow as pa
from fixture_values import CLUSTER_OPTIONS, read_job, read_labels

import coreset
from coreset.program import format_flags
from harness.product import BINARY_DIRECTORY, run_command


def ingest_table(cluster, columns, **options):
    """Passes the rows on standard input, because a manifest stores the absolute path of an input file."""
    table, stream = pa.table(columns), pa.BufferOutputStream()
    with pa.ipc.new_stream(stream, table.schema) as writer:
        writer.write_table(table)
    command = [BINARY_DIRECTORY / "coreset", "ingest", "-", *format_flags({"config": cluster.config_path} | options)]
    subprocess.run(command, input=stream.getvalue().to_pybytes(), stdout=subprocess.DEVNULL, check=True)


def ingest_version(cluster, site, dataset, ids, random):
    """Returns the rows by ID."""
    rows = random.integers(-999, 999, size=(len(ids), 3)) / 8
    columns = {"id": ids, "x": rows[:, 0], "y": rows[:, 1], "z": rows[:, 2]}
    ingest_table(cluster, columns, site=site, dataset=dataset, id_column="id")
    return list(zip(ids, rows.tolist(), strict=True))


def ingest_weighted_partitions(cluster, random):
    """Leaves the partitions 2 and 3 at the first site and at its replica. Returns their valid rows and weights."""
    site, holder, _ = cluster.site_names
    nodes = [{"site": site}, {"site": holder, "replica_of": site}]
    valid_rows = []
    for partition in "123":
        rows = random.integers(1, 999, size=(6, 3)) / 8
        rows[2, 0] = np.nan
        columns = {"x": rows[:, 0], "y": rows[:, 1], "visits": rows[:, 2]}
        reader_options = {"weight_column": "visits", "skip_invalid_rows": True}
        for node in nodes:
            ingest_table(cluster, columns, dataset="weighted", partition=partition, **node, **reader_options)
        valid_rows.append(np.delete(rows, 2, axis=0))
    for node in nodes:
        coreset.drop_partitions("1", purge=True, config_path=cluster.config_path, dataset="weighted", **node)
    return np.concatenate(valid_rows[1:]).tolist()


def ingest_heavy_tailed_rows(cluster, random, row_count):
    """The row weights differ enough to use several quantizer steps."""
    centers = 20 * np.random.default_rng(1).normal(size=(4, 48))
    for site in cluster.site_names:
        noise = random.normal(size=(row_count, 48)) * (1 + random.pareto(2.5, size=(row_count, 1)))
        rows = centers[random.integers(4, size=len(noise))] + noise
        ingest_table(cluster, {"vector": list(rows.astype(np.float32))}, site=site, dataset="sampled")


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
    ingest_table(
        cluster, {"vector": list(np.float32(1.7e9 + 128 * np.arange(12))[:, None])}, site=site, dataset="times"
    )
    record_job("float64-centers", client.submit_job, 3, dataset="times", allow_empty_sites=True)
    expected["versions"] = {dataset: client.list_versions(dataset) for dataset in expected["rows"]}

    expected["weighted_rows"] = ingest_weighted_partitions(cluster, random)
    expected["partitions"] = client.list_partitions("weighted")
    options = {"dataset": "weighted", "allow_empty_sites": True, "standardize": True}
    earlier_job_id = record_job("range", client.submit_job, 2, last_partition="2", **options)
    job_id = record_job("initial-centers", client.submit_job, 3, initial_centers=[[10, 10], [90, 90]], **options)
    assign_job_id = record_job("assign-weighted", client.assign_labels, job_id, comparison_job_id=earlier_job_id)
    expected["labels"][assign_job_id] = read_labels(cluster, assign_job_id, site, ".")
    expected["profile"] = client.fetch_profile(assign_job_id)
    run_command("fetch", job_id, config=cluster.config_path, output_directory="output")

    # Only the results of this dataset are kept, since its rows take 15 MB.
    small_directories = set(Path().glob("cluster/nodes/*/store/dataset-*"))
    ingest_heavy_tailed_rows(cluster, random, 40_000)
    job_id = record_job("lossy", client.submit_job, 4, dataset="sampled", epsilon=0.1)
    record_job("reclustered", client.recluster_job, job_id, 2)
    ingest_heavy_tailed_rows(cluster, random, 4000)
    job_id = record_job("reused", client.submit_job, 4, dataset="sampled", epsilon=0.1, warm_start_job_id=job_id)
    report = client.fetch_report(job_id)
    assert 0 < report["reuse"]["row_count"] < report["coreset_row_count"]
    return expected, set(Path().glob("cluster/nodes/*/store/dataset-*")) - small_directories


def wait_until_checkpoints_are_deleted():
    with closing(sqlite3.connect("cluster/jobs.sqlite")) as database:
        while database.execute("SELECT 1 FROM jobs WHERE is_released = 0").fetchall():
            time.sleep(0.1)


def create_fixture(directory):
    directory.mkdir()
    with tempfile.TemporaryDirectory() as scratch_directory, chdir(scratch_directory):
        with coreset.LocalCluster("cluster", **CLUSTER_OPTIONS) as cluster:
            expected, large_directories = populate_cluster(cluster)
            wait_until_checkpoints_are_deleted()
        shutil.copy("output/model.cbor", directory)
        for path in large_directories:
            shutil.rmtree(path)
        for path in Path("cluster").glob("nodes/*/store"):
            # The slices are a large cache, and the owner has this host's paths.
            shutil.copytree(path, directory / path, ignore=shutil.ignore_patterns("slices", "owner"))
        with closing(sqlite3.connect("cluster/jobs.sqlite")) as database:
            database.execute("VACUUM INTO ?", [str(directory / "cluster" / "jobs.sqlite")])
    (directory / "expected.json").write_text(json.dumps(expected) + "\n")


if __name__ == "__main__":
    os.environ["CORESET_PROGRAM"] = str(BINARY_DIRECTORY / "coreset")
    create_fixture(Path(sys.argv[1]).absolute())
