# ruff: noqa: F811 (tests take the imported fixture as a parameter)
"""A warm job's centers cost at most 1% more than a cold job's, whatever has changed since the earlier job."""

import numpy as np
import pytest
from command_cluster import (
    cluster,  # noqa: F401 (a fixture)
    fetch_job,
    replace_rows,
    submit_job,
    write_sites,
)
from mixture_rows import generate_mixture, replace_noise_with_weak_topics

from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost


def add_clusters_beside_duplicates(random):
    means = random.normal(size=(190, 64))
    rows = random.permutation(np.vstack([generate_mixture(random, means[:150], 90_000, 0.3), np.zeros((100_000, 64))]))
    return 200, rows, np.vstack([rows, generate_mixture(random, means[150:], 4000, 0.3)])


def strengthen_second_field(random):
    k, row_count = 150, 60_000
    fields = [np.eye(k)[random.integers(k, size=row_count)] for _ in range(2)]
    return k, np.hstack([fields[0], 0.8 * fields[1]]), np.hstack([fields[0], 1.25 * fields[1]])


def vary_constant_columns(random):
    rows = random.normal(size=(200_000, 32))
    return 200, rows * np.repeat([1, 0], [24, 8]), rows * np.repeat([1, 1.5], [24, 8])


@pytest.fixture(
    params=[
        add_clusters_beside_duplicates,
        strengthen_second_field,
        vary_constant_columns,
        replace_noise_with_weak_topics,
    ]
)
def nights(request):
    """Returns k and the rows of two nights."""
    k, first_rows, rows = request.param(np.random.default_rng(0))
    return k, first_rows.astype(np.float32), rows.astype(np.float32)


@pytest.fixture
def input_directory(tmp_path, nights):
    return write_sites(tmp_path / "input", nights[1])


def test_warm_job_costs_as_little_as_a_cold_job(cluster, tmp_path, nights):
    k, _, rows = nights
    first_id = submit_job(cluster, k=k)
    replace_rows(cluster, tmp_path / "next", rows)

    warm = fetch_job(cluster, submit_job(cluster, k=k, warm_start=first_id))

    cold = fetch_job(cluster, submit_job(cluster, k=k))
    assert compute_cost(rows, warm.centers) / compute_cost(rows, cold.centers) <= MAX_COST_RATIO
