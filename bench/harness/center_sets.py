"""Families of center sets that need no search. Each set has at most k centers."""

from collections.abc import Iterator

import numpy as np

from harness.adversary import Adversary
from harness.arrays import FloatArray
from harness.baseline import fit_centers
from harness.oracle import assign_rows
from harness.product import JobOutput

OMITTED_CLUSTER_COUNT = 4  # For each ranking of the clusters.


def _omit_clusters(adversary: Adversary, centers: FloatArray) -> Iterator[FloatArray]:
    """Omits a rare, expensive or misweighted cluster's center, or the centers of all the rarest clusters."""
    expected, actual = adversary.data.compute_moments(centers), adversary.coreset.compute_moments(centers)
    weight_ratios = actual.weights / np.maximum(expected.weights, 1)
    rankings = [np.argsort(key) for key in (expected.weights, -expected.costs, weight_ratios, -weight_ratios)]
    for index in np.unique([ranking[:OMITTED_CLUSTER_COUNT] for ranking in rankings]):
        yield np.delete(centers, index, axis=0)
    for divisor in (8, 4, 2):
        yield centers[rankings[0][len(centers) // divisor :]]
    for ranking in rankings[2:]:
        yield centers[ranking[: len(centers) // 2]]


def generate_center_sets(
    points: FloatArray,
    output: JobOutput,
    adversary: Adversary,
    baseline_centers: FloatArray,
    k: int,
    random: np.random.Generator,
) -> Iterator[tuple[str, FloatArray]]:
    """Yields (family, centers)."""
    solutions = {
        "job centers": output.centers.astype(np.float64),
        "baseline centers": baseline_centers,
        "fitted on the coreset": fit_centers(output.points, output.weights, k, random),
    }
    yield from solutions.items()
    for centers in solutions.values():
        if len(centers) > 1:
            yield from (("omitted clusters", subset) for subset in _omit_clusters(adversary, centers))

    for center_count in sorted({1, min(2, k), max(1, k // 4), max(1, k // 2)}):
        yield "fewer than k", fit_centers(output.points, output.weights, center_count, random)

    for rows in (points, output.points) * 2:
        yield "random rows", rows[random.integers(len(rows), size=k)].astype(np.float64)

    # Outliers have small weights, or are far from a solution that was fitted on a uniform sample.
    sample = points[random.integers(len(points), size=min(len(points), 50 * k))]
    inlier_centers = fit_centers(sample, None, k, random)
    yield "omitted outliers", inlier_centers
    costs = assign_rows(output.points, inlier_centers)[1]
    for is_inlier in (costs <= np.quantile(costs, 0.9), output.weights >= np.median(output.weights)):
        yield "omitted outliers", fit_centers(output.points[is_inlier], output.weights[is_inlier], k, random)

    # A center on a coreset row removes that row's entire weighted cost.
    centers = solutions["job centers"]
    ranking = np.argsort(-assign_rows(output.points, centers)[1] * output.weights)
    heaviest_centers = centers[np.argsort(-adversary.data.compute_moments(centers).weights)]
    for kept_count in (0, k // 4, k // 2):
        rows = output.points[ranking[: k - kept_count]]
        yield "expensive coreset rows", np.concatenate([heaviest_centers[:kept_count], rows])

    radius = np.sqrt(adversary.data.compute_moments(centers[:1]).total_cost / len(points) / points.shape[1])
    for distance in (0.1, 1, 10, 1000):
        yield "far centers", centers + distance * radius * random.standard_normal(centers.shape)
        yield "far centers", centers + distance * radius * random.standard_normal(centers.shape[1])
