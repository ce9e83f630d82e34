"""Rows that were selected with knowledge of the sample index's hash function."""

import numpy as np
import pytest

from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON
from harness.product_random import compute_identity_uniforms

UNSAMPLED_ROWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no job reads the rows with a high u")


@pytest.mark.parametrize("min_uniform", [0, pytest.param(0.8, marks=UNSAMPLED_ROWS)])
def test_cluster_of_rows_that_were_chosen_by_their_hash_holds_epsilon(fleet, min_uniform):
    random = np.random.default_rng(0)
    rows, candidates = np.split(random.standard_normal((1_400_000, 8), np.float32), [1_000_000])
    candidates[:, 0] += 8
    rows[::25] = candidates[compute_identity_uniforms(candidates, fleet.A, "day") >= min_uniform][:40_000]
    fleet.ingest_rows(fleet.A, rows, partition="day")

    output = fleet.client.fetch_output(fleet.run_job(4, allow_empty_sites=True)["job_id"])

    centers = np.zeros((1, 8))
    cost = compute_cost(output.coreset_points, centers, output.coreset_weights)
    assert cost == pytest.approx(compute_cost(rows, centers), rel=DEFAULT_EPSILON)
