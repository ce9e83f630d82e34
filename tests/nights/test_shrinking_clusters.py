"""A cluster stays in the coreset while it shrinks, although an inherited plan samples it for its earlier size."""

import numpy as np
import pytest

import coreset
from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost

K = 32
EPSILON = 0.05
WINDOW_DAY_COUNT = 12
DAY_ROW_COUNT = 40_000


def run_nights(directory, dimension, spread, seed, small_row_counts):
    """Clusters 0 and 1 share small_row_counts[day] rows. Checks every warm night, and returns the reports."""
    random = np.random.default_rng(seed)
    means = spread * random.normal(size=(K, dimension))
    days, reports = [], []
    with coreset.LocalCluster(directory / "cluster", site_count=2, region_count=2, thread_count=2) as cluster:
        for day, small_row_count in enumerate(small_row_counts):
            labels = random.integers(2, K, size=DAY_ROW_COUNT)
            labels[:small_row_count] = np.arange(small_row_count) % 2
            days.append((means[labels] + random.normal(size=(len(labels), dimension))).astype(np.float32))
            for index, site in enumerate(cluster.site_names):
                coreset.ingest_rows(days[-1][index::2], site=site, partition=str(day), config_path=cluster.config_path)
            if len(days) < WINDOW_DAY_COUNT:
                continue
            job_id = cluster.client.submit_job(
                K,
                first_partition=str(len(days) - WINDOW_DAY_COUNT),
                warm_start_job_id=reports[-1]["job_id"] if reports else None,
            )["job_id"]
            cluster.client.wait_for_job(job_id)
            output, rows = cluster.client.fetch_output(job_id), np.concatenate(days[-WINDOW_DAY_COUNT:])
            reports.append(output.report)

            assert compute_cost(rows, output.centers) <= MAX_COST_RATIO * compute_cost(rows, means), day
            for centers in (output.centers, means[2:]):
                cost = compute_cost(output.coreset_points, centers, output.coreset_weights)
                assert cost == pytest.approx(compute_cost(rows, centers), rel=EPSILON), day
    return reports


@pytest.mark.parametrize(
    ("dimension", "spread", "seed"), [(8, 100, 0), (8, 300, 1), (8, 1000, 2), (48, 100, 0), (2, 1000, 0)]
)
def test_cluster_whose_large_day_leaves_the_window(tmp_path, dimension, spread, seed):
    run_nights(tmp_path, dimension, spread, seed, [30_000] + [2] * (WINDOW_DAY_COUNT + 1))


def test_cluster_that_fades_over_a_window_needs_few_new_plans(tmp_path):
    reports = run_nights(tmp_path, 8, 300, 0, [3000] * WINDOW_DAY_COUNT + [2] * (WINDOW_DAY_COUNT + 1))

    assert sum(not report["plan"]["is_inherited"] for report in reports[1:]) <= 3
