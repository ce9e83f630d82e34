"""Searches for the center sets on which a coreset's cost is furthest from the data's.

The search ascends error(C) = cost(coreset, C) / cost(data, C) - 1, or its negative. Its result is a lower bound on the
worst error.
"""

from dataclasses import dataclass

import numpy as np
from scipy.spatial.distance import pdist, squareform

from harness.arrays import FloatArray, compute_squared_norms
from harness.baseline import fit_centers
from harness.cell_index import CellIndex
from harness.oracle import assign_rows, compute_ratio
from harness.product import JobOutput

RELOCATION_COUNT = 6


@dataclass(frozen=True)
class Candidate:
    """A center set and its signed error."""

    centers: FloatArray
    error: float


class Adversary:
    """Not thread-safe. `anchors` must be a good solution: it bounds the rounding error of the search."""

    def __init__(
        self, points: FloatArray, output: JobOutput, anchors: FloatArray, k: int, random: np.random.Generator
    ) -> None:
        self.data = CellIndex(points, None, anchors)
        self.coreset = CellIndex(output.points, output.weights, anchors)
        self._output, self._k, self._random = output, k, random

    def evaluate_centers(self, centers: FloatArray) -> Candidate:
        costs = (index.compute_moments(centers).total_cost for index in (self.coreset, self.data))
        return Candidate(centers, compute_ratio(*costs) - 1)

    def attack(self, candidates: list[Candidate], sign: int, step_count: int) -> Candidate:
        """Returns the set with the largest sign * error that it finds in about 3.4 * step_count passes over the data.

        The landscape has many local optima, which differ most in how many centers each cluster gets. Short ascents
        compare several such allocations, and the best is ascended at length.
        """

        def select_best(*options: Candidate) -> Candidate:
            return max(options, key=lambda candidate: sign * candidate.error)

        def probe_start(centers: FloatArray) -> Candidate:
            return self.ascend(self._add_centers(centers), sign, max(1, step_count // 10))

        output, k = self._output, self._k
        job_centers = output.centers.astype(np.float64)
        starts = [candidate.centers for candidate in sorted(candidates, key=lambda item: -sign * item.error)[:2]]
        for center_count in sorted({max(1, round(share * k)) for share in (0, 0.25, 0.5, 0.75, 1)}):
            starts.append(fit_centers(output.points, output.weights, center_count, self._random))
        best = select_best(*map(probe_start, [job_centers, *starts]))
        for _ in range(RELOCATION_COUNT if k > 1 else 0):
            best = select_best(best, probe_start(self._remove_centers(best.centers)))
        return select_best(
            best,
            self.ascend(best.centers, sign, step_count, step_size=0.07, momentum=0.9),
            self.ascend(job_centers, sign, step_count),
        )

    def ascend(
        self, centers: FloatArray, sign: int, step_count: int, step_size: float = 0.15, momentum: float = 0.8
    ) -> Candidate:
        """Gradient ascent with momentum. A center's step starts at step_size cluster radii and decays to 0."""
        best = self.evaluate_centers(centers)
        velocity = np.zeros(centers.shape)
        for step in range(step_count):
            expected, actual = self.data.compute_moments(centers), self.coreset.compute_moments(centers)
            ratio = compute_ratio(actual.total_cost, expected.total_cost)
            if sign * (ratio - 1) > sign * best.error:
                best = Candidate(centers, ratio - 1)
            if not np.isfinite(ratio):
                break
            if step == 0:
                radii = np.sqrt(expected.costs / np.maximum(expected.weights, 1))
            gradient = ratio * expected.residual_sums - actual.residual_sums
            norms = np.sqrt(compute_squared_norms(gradient))
            velocity = momentum * velocity + gradient * (radii / np.where(norms > 0, norms, 1))[:, None]
            centers = centers + sign * step_size * (1 - step / step_count) * velocity
        return best

    def _add_centers(self, centers: FloatArray) -> FloatArray:
        """Fills the set to k by splitting clusters where the coreset's variance, weight^2 * cost, is concentrated."""
        points, weights = self._output.points, self._output.weights
        labels, costs = assign_rows(points, centers)
        variances = weights * (weights - 1).clip(1e-9) * costs
        if not variances.any():
            return centers
        indexes = self._random.choice(len(points), self._k - len(centers), p=variances / variances.sum())
        return np.concatenate([centers, 0.8 * centers[labels[indexes]] + 0.2 * points[indexes]])

    def _remove_centers(self, centers: FloatArray) -> FloatArray:
        """Removes a tenth of the centers at random, preferring those with few rows or a near neighbor."""
        distances = squareform(pdist(centers, "sqeuclidean"))
        np.fill_diagonal(distances, np.inf)
        removal_costs = self.data.compute_moments(centers).weights * distances.min(axis=1)
        ranking = np.argsort(removal_costs * self._random.exponential(size=len(centers)))
        return centers[ranking[max(1, len(centers) // 10) :]]
