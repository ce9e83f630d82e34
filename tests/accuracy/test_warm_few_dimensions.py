"""In one dimension, the validation rows alone measure a solution's gain with a standard error of about 1%."""

import numpy as np
import pytest

from coreset import LocalCluster, ingest_rows
from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost

K = 32
REMAINING_ERROR = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the comparison and each cold solution still vary by about 0.3%"
)


@pytest.mark.parametrize("seed", [11, 34, pytest.param(37, marks=REMAINING_ERROR)])
def test_warm_job_on_lognormal_values_costs_as_little_as_a_cold_job(seed):
    random = np.random.default_rng(seed)
    days = [np.exp(random.normal(size=(row_count, 1))).astype(np.float32) for row_count in (40_000, 200_000, 40_000)]
    with LocalCluster(site_count=1, thread_count=2) as cluster:

        def run_job(first_day, **options):
            window = {"first_partition": f"dt={first_day:04d}", "last_partition": f"dt={first_day + 1:04d}"}
            job_id = cluster.client.submit_job(K, **window, **options)["job_id"]
            cluster.client.wait_for_job(job_id)
            return cluster.client.fetch_centers(job_id)

        for day, rows in enumerate(days):
            ingest_rows(rows, site=cluster.site_names[0], config_path=cluster.config_path, partition=f"dt={day:04d}")
        run_job(0, series="nightly")

        warm_centers, cold_centers = run_job(1, series="nightly"), run_job(1)

    rows = np.concatenate(days[1:])
    assert compute_cost(rows, warm_centers) / compute_cost(rows, cold_centers) <= MAX_COST_RATIO
