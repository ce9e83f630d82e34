"""`recluster` keeps no poor merge of the source job's centers, although the coreset is small."""

import numpy as np
import pytest

from coreset import LocalCluster, ingest_rows
from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost

TIMEOUT_SECONDS = 150


def generate_anisotropic_rows(seed, row_count):
    return (np.random.default_rng(seed).normal(size=(row_count, 24)) * 0.8 ** np.arange(24)).astype(np.float32)


def measure_cost_ratio(rows, k, source_k=32, epsilon=0.5):
    """Returns the cost of `recluster` from `source_k` centers over that of a job on all rows."""
    with LocalCluster(site_count=4, region_count=2, thread_count=2) as cluster:
        client = cluster.client

        def fetch_cost(job):
            client.wait_for_job(job["job_id"], timeout_seconds=TIMEOUT_SECONDS)
            return compute_cost(rows, client.fetch_centers(job["job_id"]))

        for site, site_rows in zip(cluster.site_names, np.split(rows, 4), strict=True):
            ingest_rows(site_rows, site=site, config_path=cluster.config_path)
        source_id = client.submit_job(source_k, epsilon=epsilon)["job_id"]
        client.wait_for_job(source_id, timeout_seconds=TIMEOUT_SECONDS)
        return fetch_cost(client.recluster_job(source_id, k)) / fetch_cost(client.submit_job(k))


def test_recluster_replaces_merged_centers_in_a_poor_local_optimum():
    assert measure_cost_ratio(generate_anisotropic_rows(seed=1, row_count=120_000), k=16) <= MAX_COST_RATIO


def test_recluster_replaces_merged_centers_with_few_coreset_rows_per_center():
    assert measure_cost_ratio(generate_anisotropic_rows(seed=9, row_count=60_000), k=24) <= MAX_COST_RATIO


def test_recluster_replaces_merged_centers_that_converge_to_a_poor_local_optimum():
    rows = np.random.default_rng(9).normal(size=(60_000, 8)).astype(np.float32)
    assert measure_cost_ratio(rows, k=16) <= MAX_COST_RATIO


def test_recluster_converges_merged_centers_if_few_are_merged():
    assert measure_cost_ratio(generate_anisotropic_rows(seed=12, row_count=60_000), k=28) <= MAX_COST_RATIO


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the local optima differ by 3%, and a search finds the best by chance"
)
def test_recluster_finds_a_good_local_optimum_on_uniform_rows():
    rows = np.random.default_rng(101).random((120_000, 4)).astype(np.float32)
    assert measure_cost_ratio(rows, k=40, source_k=64, epsilon=0.2) <= MAX_COST_RATIO
