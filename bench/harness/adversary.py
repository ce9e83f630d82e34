"""Searches for the center sets on which a coreset's cost is furthest from the data's.

The search ascends error(C) = cost(coreset, C) / cost(data, C) - 1, or its negative. Its result is a lower bound on the
worst error.
"""

from dataclasses import dataclass

import numpy as np
from scipy.spatial.distance import cdist

from harness.anchor_index import AnchorIndex, ClusterMoments
from harness.arrays import FloatArray, IndexArray, compute_squared_norms
from harness.baseline import fit_centers
from harness.oracle import assign_rows, compute_ratio
from harness.product import JobOutput

RELOCATION_COUNT = 6
MOMENTUM = 0.8
COVARIANCE_ROW_COUNT = 20_000
# Initial values in cluster radii. They decay linearly to 0.
ASCENT_STEP_SIZE, ANNEALING_STEP_SIZE, ANNEALING_NOISE = 0.15, 0.12, 0.25
# A center is idle below these shares of the mean cluster's rows and cost.
IDLE_WEIGHT_SHARE, IDLE_COST_SHARE = 0.1, 0.3
# An axis is weak below one of these multiples of the mean variance.
WEAK_VARIANCE_RATIOS = np.array([0.001, 0.05, 0.4])


@dataclass(frozen=True)
class Candidate:
    """A center set and its signed error."""

    centers: FloatArray
    error: float


def _compute_radii(moments: ClusterMoments) -> FloatArray:
    """Returns a column of each cluster's root mean squared distance."""
    return np.sqrt(moments.costs / np.maximum(moments.weights, 1))[:, None]


def normalize_rows(rows: FloatArray) -> FloatArray:
    """Returns the rows at unit length or 0."""
    norms = np.sqrt(compute_squared_norms(rows))
    return rows / np.where(norms > 0, norms, 1)[:, None]


def _compute_directions(expected: ClusterMoments, actual: ClusterMoments, ratio: float) -> FloatArray:
    """Returns the gradient of the error with respect to each center, at unit length or 0."""
    return normalize_rows(ratio * expected.residual_sums - actual.residual_sums)


def _estimate_removal_costs(centers: FloatArray, weights: FloatArray, indexes: IndexArray) -> FloatArray:
    """Returns the cost of moving all rows of each center in `indexes` to the nearest other center."""
    distances = cdist(centers[indexes], centers, "sqeuclidean")
    distances[np.arange(len(indexes)), indexes] = np.inf
    return np.asarray(weights[indexes] * distances.min(axis=1))


def _find_idle_centers(centers: FloatArray, moments: ClusterMoments) -> IndexArray:
    """Returns the centers with few rows whose removal would add little cost."""
    indexes = np.flatnonzero(moments.weights < IDLE_WEIGHT_SHARE * moments.weights.mean())
    removal_costs = _estimate_removal_costs(centers, moments.weights, indexes)
    return indexes[np.flatnonzero(removal_costs < IDLE_COST_SHARE * moments.costs.mean())]


def _tie_centers_at_bounds(rows: FloatArray, means: FloatArray, radii: FloatArray, k: int) -> FloatArray:
    """Returns at most k centers: each mean, moved beyond the minimum or maximum of one column.

    A row is equally far from all of a mean's centers whose bound it attains. The most frequent bounds are used.
    """
    bounds = np.stack([rows.min(axis=0), rows.max(axis=0)])
    frequencies = np.stack([(rows == bound).sum(axis=0) for bound in bounds])
    sides, columns = np.unravel_index(np.argsort(-frequencies, axis=None)[: k // len(means)], bounds.shape)
    gaps = bounds[sides, columns] - means[:, columns]
    centers = np.repeat(means[:, None, :].astype(np.float64), len(columns), axis=1)
    centers[:, np.arange(len(columns)), columns] += gaps + (2 * sides - 1) * np.hypot(radii, gaps)
    return centers.reshape(-1, rows.shape[1])


class Adversary:
    """Not thread-safe. `anchors` affects only the speed, which is best for a good solution."""

    def __init__(
        self, points: FloatArray, output: JobOutput, anchors: FloatArray, k: int, random: np.random.Generator
    ) -> None:
        self.data = AnchorIndex(points, None, anchors)
        self.coreset = AnchorIndex(output.points, output.weights, anchors)
        self._points, self._output, self._k, self._random = points, output, k, random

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
        return select_best(self.anneal(best.centers, sign, step_count), self.ascend(job_centers, sign, step_count))

    def ascend(self, centers: FloatArray, sign: int, step_count: int) -> Candidate:
        """Gradient ascent with momentum, on each center's normalized gradient."""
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
                radii = _compute_radii(expected)
            velocity = MOMENTUM * velocity + radii * _compute_directions(expected, actual, ratio)
            centers = centers + sign * ASCENT_STEP_SIZE * (1 - step / step_count) * velocity
        return best

    def anneal(self, centers: FloatArray, sign: int, step_count: int, step_scale: float = 1) -> Candidate:
        """Nesterov ascent on gradients at randomly displaced centers, which moves idle centers into costly clusters.

        The displacement smooths the error of discrete data. `step_scale` multiplies it and the step size.
        """
        best = self.evaluate_centers(centers)
        radii = step_scale * _compute_radii(self.data.compute_moments(centers))
        velocity = np.zeros(centers.shape)
        for step in range(step_count):
            decay = 1 - step / step_count
            noise = ANNEALING_NOISE * radii * self._draw_directions(centers)
            probe = centers + decay * (ANNEALING_STEP_SIZE * MOMENTUM * velocity + noise)
            expected, actual = self.data.compute_moments(probe), self.coreset.compute_moments(probe)
            ratio = compute_ratio(actual.total_cost, expected.total_cost)
            if sign * (ratio - 1) > sign * best.error:
                best = Candidate(probe, ratio - 1)
            if not np.isfinite(ratio) or expected.total_cost == 0:
                break
            velocity = MOMENTUM * velocity + sign * radii * _compute_directions(expected, actual, ratio)
            centers = centers + ANNEALING_STEP_SIZE * decay * velocity
            if step % 5 == 0 and decay > 0.2:
                idle = _find_idle_centers(centers, expected)
                sources = self._random.choice(len(centers), len(idle), p=expected.costs / expected.total_cost)
                centers[idle] = centers[sources] + 0.3 * radii[sources] * self._draw_directions(centers[idle])
                radii[idle], velocity[idle] = radii[sources], 0
        return best

    def find_tied_centers(self, step_count: int) -> Candidate:
        """Returns the set of lowest error among those in which many centers are equally far from each true row.

        A quantized row is nearer to the center that its noise points to. The error is therefore proportional to the
        noise's standard deviation, not to its variance. An ascent of `step_count` short steps follows.
        """
        points, weights, k = self._output.points, self._output.weights, self._k
        rows = self._points[self._random.integers(len(self._points), size=COVARIANCE_ROW_COUNT)]
        candidates = []
        for group_count in sorted({1, max(1, k // 64), max(1, k // 8)}):
            means = fit_centers(points, weights, group_count, self._random)
            residuals = rows - means[assign_rows(rows, means)[0]]
            axes = np.linalg.eigh(residuals.T @ residuals).eigenvectors.T  # By increasing variance.
            groups = np.arange(k) % len(means)
            radii = _compute_radii(self.data.compute_moments(means))[groups]
            for axis_count in (2**exponent for exponent in range(min(len(axes), 128).bit_length())):
                offsets = self._random.standard_normal((k, axis_count)) @ axes[:axis_count]
                offsets /= np.linalg.norm(offsets, axis=1, keepdims=True)
                candidates.append(self.evaluate_centers(means[groups] + radii * offsets))
            candidates.append(self.evaluate_centers(_tie_centers_at_bounds(rows, means, radii[: len(means)], k)))
        best = min(candidates, key=lambda candidate: candidate.error)
        return self.anneal(best.centers, -1, step_count, step_scale=0.3)

    def find_weak_axis_centers(self, step_count: int) -> Candidate:
        """Returns the set of largest absolute error among those that differ only along axes of low variance.

        Each center is one radius from a mean, toward a cluster of the data or of the coreset on those axes. Structure
        that only one of them has causes an error in proportion to its amplitude, not to its variance. An ascent of
        `step_count` short steps follows, which adds the sampling error of these clusters.
        """
        points, weights = self._output.points, self._output.weights
        rows = self._points[self._random.integers(len(self._points), size=COVARIANCE_ROW_COUNT)]
        coreset_rows = points[self._random.choice(len(points), COVARIANCE_ROW_COUNT, p=weights / weights.sum())]
        candidates = []
        for group_count in range(1, min(2, self._k) + 1):
            means = fit_centers(rows, None, group_count, self._random)
            # The largest group gets all spare centers.
            means = means[np.argsort(-np.bincount(assign_rows(rows, means)[0], minlength=len(means)))]
            samples = [sample[assign_rows(sample, means)[0] == 0] - means[0] for sample in (rows, coreset_rows)]
            variances, axes = np.linalg.eigh(samples[0].T @ samples[0] / len(samples[0]))
            candidates.append(self.evaluate_centers(means))
            for axis_count in np.unique(np.searchsorted(variances, WEAK_VARIANCE_RATIOS * variances.mean())):
                for sample in samples if axis_count else ():
                    projections = normalize_rows(sample @ axes[:, :axis_count])
                    directions = fit_centers(projections, None, self._k - len(means) + 1, self._random)
                    offsets = variances.sum() ** 0.5 * normalize_rows(directions) @ axes.T[:axis_count]
                    candidates.append(self.evaluate_centers(np.concatenate([means[0] + offsets, means[1:]])))
        best = max(candidates, key=lambda candidate: abs(candidate.error))
        return self.anneal(best.centers, 1 if best.error > 0 else -1, step_count, step_scale=0.2)

    def find_residual_centers(self, step_count: int) -> Candidate:
        """Ascends by `step_count` short steps from centers that fit the rows' offsets from the job's centers.

        Their clusters are unrelated to the job's, so calibration corrects neither sampling nor quantization errors.
        """
        rows = self._points[self._random.integers(len(self._points), size=max(COVARIANCE_ROW_COUNT, 20 * self._k))]
        residuals = rows - self._output.centers[assign_rows(rows, self._output.centers)[0]].astype(np.float64)
        scale = np.abs(residuals).max() or 1.0  # Keeps them within the range of float32.
        offsets = scale * fit_centers(residuals / scale, None, self._k, self._random)
        mean = rows.mean(axis=0, dtype=np.float64)
        return self.anneal(mean + 1.5 * offsets, 1, step_count, step_scale=0.3)

    def _draw_directions(self, centers: FloatArray) -> FloatArray:
        """Returns a random vector per center, with a mean squared norm of 1."""
        return self._random.normal(0, centers.shape[1] ** -0.5, centers.shape)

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
        weights = self.data.compute_moments(centers).weights
        removal_costs = _estimate_removal_costs(centers, weights, np.arange(len(centers)))
        ranking = np.argsort(removal_costs * self._random.exponential(size=len(centers)))
        return centers[ranking[max(1, len(centers) // 10) :]]
