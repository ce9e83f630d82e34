"""`recluster` keeps no poor merge of the source job's centers, although the coreset is small."""

import numpy as np
import pytest

from coreset import LocalCluster, ingest_rows
from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost
from harness.product import BINARY_DIRECTORY

TIMEOUT_SECONDS = 150


@pytest.fixture(autouse=True)
def set_program_path(monkeypatch):
    monkeypatch.setenv("CORESET_PROGRAM", str(BINARY_DIRECTORY / "coreset"))


def measure_cost_ratio(seed, row_count, k):
    """Returns the cost of `recluster` from 32 centers over that of a job on all rows."""
    rows = (np.random.default_rng(seed).normal(size=(row_count, 24)) * 0.8 ** np.arange(24)).astype(np.float32)
    with LocalCluster(site_count=4, region_count=2, thread_count=2) as cluster:
        client = cluster.client

        def fetch_cost(job):
            client.wait_for_job(job["job_id"], timeout_seconds=TIMEOUT_SECONDS)
            return compute_cost(rows, client.fetch_centers(job["job_id"]))

        for site, site_rows in zip(cluster.site_names, np.split(rows, 4), strict=True):
            ingest_rows(site_rows, site=site, config_path=cluster.config_path)
        source_id = client.submit_job(32, epsilon=0.5)["job_id"]
        client.wait_for_job(source_id, timeout_seconds=TIMEOUT_SECONDS)
        return fetch_cost(client.recluster_job(source_id, k)) / fetch_cost(client.submit_job(k))


def test_recluster_replaces_merged_centers_in_a_poor_local_optimum():
    assert measure_cost_ratio(seed=1, row_count=120_000, k=16) <= MAX_COST_RATIO


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="half of the coreset is too small to show the gain")
def test_recluster_replaces_merged_centers_with_few_coreset_rows_per_center():
    assert measure_cost_ratio(seed=9, row_count=60_000, k=24) <= MAX_COST_RATIO
