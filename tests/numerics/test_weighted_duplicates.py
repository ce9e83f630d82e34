"""Weighted data with few distinct rows, or with equal rows of dominant weight."""

import numpy as np
import pyarrow as pa
import pytest

import coreset
from harness.oracle import compute_cost


def run_weighted_job(rows, weights, k, epsilon, site_count, region_count, **options):
    with coreset.LocalCluster(site_count=site_count, region_count=region_count, thread_count=2) as cluster:
        for site, indexes in zip(cluster.site_names, np.split(np.arange(len(rows)), site_count), strict=True):
            vectors = pa.FixedSizeListArray.from_arrays(pa.array(rows[indexes].ravel()), rows.shape[1])
            table = pa.table({"vector": vectors, "weight": weights[indexes]})
            coreset.ingest_rows(table, site=site, config_path=cluster.config_path, weight_column="weight")
        job_id = cluster.client.submit_job(k, epsilon=epsilon, **options)["job_id"]
        cluster.client.wait_for_job(job_id, timeout_seconds=120)
        return cluster.client.fetch_output(job_id)


def assert_cost_within_epsilon(output, rows, weights, epsilon):
    for centers in (output.centers, output.centers[::2]):
        expected_cost = compute_cost(rows, centers, weights)
        assert compute_cost(output.coreset_points, centers, output.coreset_weights) == pytest.approx(
            expected_cost, rel=epsilon
        )


@pytest.mark.parametrize("seed", [0, 36, 51])
def test_rare_flags_hold_epsilon(seed):
    random = np.random.default_rng(seed)
    rows = (random.random((200_000, 32)) < 10 ** random.uniform(-5, -0.5, 32)).astype(np.float32)
    weights = random.random(len(rows))

    output = run_weighted_job(rows, weights, k=100, epsilon=0.02, site_count=2, region_count=1)

    assert_cost_within_epsilon(output, rows, weights, 0.02)


def test_weights_that_span_many_orders_of_magnitude_hold_epsilon():
    random = np.random.default_rng(5)
    distinct_rows = random.normal(size=(200, 64)).astype(np.float32)
    rows = distinct_rows[random.choice(200, 30_000, p=random.dirichlet(np.full(200, 0.2)))]
    weights = random.lognormal(0, 5, len(rows))

    output = run_weighted_job(rows, weights, k=32, epsilon=0.05, site_count=6, region_count=3)

    assert_cost_within_epsilon(output, rows, weights, 0.05)


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_heavy_skipped_zero_vectors_do_not_count_as_rounding_errors(dtype):
    rows = np.random.default_rng(0).normal(size=(3000, 3)).astype(dtype)
    weights = np.ones(len(rows))
    rows[1::10], weights[1::10] = 0, 1e15

    output = run_weighted_job(rows, weights, 2, 0.05, 1, 1, metric="cosine", skip_zero_vectors=True)

    rows = rows[weights == 1]
    assert_cost_within_epsilon(output, rows / np.linalg.norm(rows, axis=1, keepdims=True), np.ones(len(rows)), 0.05)


def make_sparse_rows(random, shape, density):
    return ((random.random(shape) < density) * random.lognormal(0, 0.5, shape)).astype(np.float32)


@pytest.mark.parametrize(("seed", "has_unit_mean_weight"), [(0, False), (1, False), (9, False), (1, True), (3, True)])
def test_rows_that_share_a_cell_with_dominant_weights_hold_epsilon(seed, has_unit_mean_weight):
    random = np.random.default_rng(0)
    rows = make_sparse_rows(random, (150_000, 64), 0.03)
    weights = np.ones(len(rows))
    rows[-1000:], weights[-1000:] = 0, 1e6
    rows[:30], weights[:30] = random.normal(0, 0.01, (30, 64)), 1e4
    if has_unit_mean_weight:
        weights /= 8192
        weights[-1] += len(weights) - weights.sum()

    output = run_weighted_job(rows, weights, k=10, epsilon=0.05, site_count=2, region_count=2, seed=seed)

    assert_cost_within_epsilon(output, rows, weights, 0.01)


@pytest.mark.parametrize("inner_scale", [0, 0.01])
def test_weight_that_the_index_sample_misses_does_not_change_the_cost(inner_scale):
    random = np.random.default_rng(0)
    rows = random.standard_normal((400_000, 8), np.float32)
    rows[random.random(len(rows)) < 0.5] *= inner_scale
    weights = np.ones(len(rows))
    rows[[0, -1]], weights[[0, -1]] = 0, 1e10

    output = run_weighted_job(rows, weights, k=10, epsilon=0.05, site_count=2, region_count=2)

    assert_cost_within_epsilon(output, rows, weights, 0.05)
    assert output.report["estimated_cost"] == pytest.approx(compute_cost(rows, output.centers, weights), rel=0.05)


@pytest.mark.parametrize(
    ("data_seed", "heavy_weight", "medium_row_count", "seed"),
    [*((0, 6e8, 1652, seed) for seed in (0, 3, 5, 6)), (1, 1e9, 3000, 4)],
)
def test_three_levels_of_weight_in_one_cell_hold_epsilon(data_seed, heavy_weight, medium_row_count, seed):
    random = np.random.default_rng(data_seed)
    rows = make_sparse_rows(random, (125_000, 128), 1 / 64)
    weights = np.ones(len(rows))
    rows[-1], weights[-1] = 0, heavy_weight
    rows[:medium_row_count], weights[:medium_row_count] = random.normal(0, 3e-4, (medium_row_count, 128)), 1e5

    output = run_weighted_job(rows, weights, k=30, epsilon=0.05, site_count=2, region_count=2, seed=seed)

    assert_cost_within_epsilon(output, rows, weights, 0.05)
