"""Commands and checks for the stores `upgrade-3` and `upgrade-4`."""

from contextlib import suppress

import numpy as np
import pyarrow as pa

import coreset

SITE, REMOTE_SITE, REPLICA = "region-0/site-0", "region-1/site-1", "region-0/site-2"


def make_table(row_count):
    rows = np.random.default_rng(row_count).normal(size=(row_count, 2))
    return pa.table({"x": rows[:, 0], "y": rows[:, 1]})


def ingest_table(cluster, dataset, row_count, holder=SITE, **options):
    options |= {"site": holder, "replica_of": SITE if holder == REPLICA else None, "config_path": cluster.config_path}
    return coreset.ingest_rows(make_table(row_count), dataset=dataset, **options)


def list_row_counts(client, dataset):
    site = next(site for site in client.list_partitions(dataset) if site["site"] == SITE)
    return {partition["name"]: partition["row_count"] for partition in site["partitions"]}


def count_job_rows(client, job):
    return client.fetch_report(client.wait_for_job(job["job_id"])["job_id"])["point_count"]


def submit_job(client, dataset, site_timeout_seconds=60):
    return client.submit_job(2, dataset=dataset, allow_empty_sites=True, site_timeout_seconds=site_timeout_seconds)


def list_files_with_rows(directory, row_count):
    first_row = np.float32(list(make_table(row_count).to_pylist()[0].values())).tobytes()
    paths = []
    for path in directory.rglob("*.rows"):
        with suppress(FileNotFoundError):
            if first_row in path.read_bytes():
                paths.append(path)
    return paths
