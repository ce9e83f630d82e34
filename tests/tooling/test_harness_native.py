"""Compares the harness's C++ passes with distances that SciPy computes from differences."""

import numpy as np
import pytest
from scipy.spatial.distance import cdist
from scipy.stats import ks_2samp
from sklearn.cluster import kmeans_plusplus

from harness.anchor_index import AnchorIndex
from harness.baseline import seed_centers
from harness.data_kinds import generate_dataset
from harness.datasets import Shape
from harness.native import find_improvements, find_nearest
from harness.oracle import compute_cost

KINDS = [
    *("unclustered", "heavy_tails", "duplicates", "one_hot_2_fields", "few_far_rows", "distant_tight_clusters"),
    *("date_column", "overflowing_squares", "underflowing_squares"),
]


@pytest.fixture(params=[(kind, dimension) for kind in KINDS for dimension in (1, 7, 67, 256)], ids=str)
def problem(request):
    """Returns rows, centers and their squared distances. A third of the centers are rows, and some are far away."""
    kind, dimension = request.param
    points = generate_dataset(kind, Shape(2000, dimension, 12), seed=0).points
    random = np.random.default_rng(0)
    centers, others = points[random.integers(len(points), size=(2, 150))].astype(np.float64)
    centers += (others - centers) * random.choice([0, 1e-4, 0.5, 1e3], (150, 1), p=[0.33, 0.1, 0.55, 0.02])
    return points, centers, cdist(points, centers, "sqeuclidean")


def test_nearest_centers_match_direct_distances(problem):
    points, centers, distances = problem

    labels, costs = find_nearest(points, centers)

    np.testing.assert_allclose(costs, distances.min(axis=1), rtol=1e-12)
    np.testing.assert_allclose(costs, distances[np.arange(len(points)), labels], rtol=1e-12)


def test_improvements_are_exactly_the_distances_below_each_cost(problem):
    points, centers, distances = problem
    costs = np.median(distances, axis=1) * (1 + 1e-9)

    matrix = find_improvements(points, costs, centers).tocoo()

    np.testing.assert_array_equal(matrix.coords, np.nonzero(costs > distances.T))
    np.testing.assert_allclose(matrix.data, distances.T[matrix.coords], rtol=1e-12)


def test_total_cost_matches_direct_distances(problem):
    points, centers, distances = problem

    cost = AnchorIndex(points, None, points[:20]).compute_moments(centers).total_cost

    np.testing.assert_allclose(cost, distances.min(axis=1).sum(), rtol=1e-12)


def test_moments_of_several_tasks_match_direct_sums():
    random = np.random.default_rng(0)
    points, centers = random.standard_normal((40_000, 19), np.float32), random.standard_normal((100, 19))
    weights = random.uniform(1, 100, len(points))
    distances = cdist(points, centers, "sqeuclidean")
    membership = np.eye(len(centers))[distances.argmin(axis=1)].T * weights

    moments = AnchorIndex(points, weights, centers[:2]).compute_moments(centers)

    np.testing.assert_allclose(moments.weights, membership.sum(axis=1), rtol=1e-12)
    np.testing.assert_allclose(moments.costs, membership @ distances.min(axis=1), rtol=1e-12)
    expected_sums = membership @ points - moments.weights[:, None] * centers
    np.testing.assert_allclose(moments.residual_sums, expected_sums, atol=1e-6)


def test_seeding_costs_are_distributed_as_those_of_scikit_learn():
    points = generate_dataset("more_clusters_than_k", Shape(1000, 4, 40), seed=0).points
    costs = [compute_cost(points, seed_centers(points, None, 60, np.random.default_rng(seed))) for seed in range(150)]
    expected_costs = [compute_cost(points, kmeans_plusplus(points, 60, random_state=seed)[0]) for seed in range(150)]

    assert ks_2samp(costs, expected_costs).pvalue > 0.01
