"""The single-machine baseline: greedy k-means++ and Lloyd iterations."""

from functools import partial

import numpy as np

from harness.arrays import FloatArray, compute_squared_norms, map_parallel, split_rows
from harness.cell_index import CellIndex

LLOYD_ITERATION_COUNT = 25


def seed_centers(points: FloatArray, weights: FloatArray | None, k: int, random: np.random.Generator) -> FloatArray:
    """Greedy k-means++ with scikit-learn's 2 + ln k trials per center. Stops early when the cost reaches 0."""
    weights = np.ones(len(points)) if weights is None else weights
    blocks = split_rows(len(points), 2 * points.shape[1] + 16)
    trial_count = 2 + int(np.log(k))
    origin = points[random.choice(len(points), p=weights / weights.sum())].astype(np.float64)
    norms = np.concatenate(list(map_parallel(lambda block: compute_squared_norms(points[block] - origin), blocks)))
    centers, costs = [origin], norms.copy()
    trial_costs = np.empty((trial_count, len(points)))

    def evaluate_trials(offsets: FloatArray, block: slice) -> FloatArray:
        rows = points[block].astype(np.float64)
        rows -= origin
        distances = (-2 * offsets) @ rows.T
        distances += compute_squared_norms(offsets)[:, None]
        distances += norms[block]
        trial_costs[:, block] = np.maximum(np.minimum(distances, costs[block], out=distances), 0, out=distances)
        totals: FloatArray = distances @ weights[block]
        return totals

    while len(centers) < k and (cumulative_costs := np.cumsum(costs * weights))[-1] > 0:
        trial_indexes = np.searchsorted(cumulative_costs, random.random(trial_count) * cumulative_costs[-1])
        trials = points[trial_indexes].astype(np.float64)
        best = np.argmin(sum(map_parallel(partial(evaluate_trials, trials - origin), blocks)))
        costs[:] = trial_costs[best]
        centers.append(trials[best])
    return np.array(centers)


def run_lloyd(index: CellIndex, centers: FloatArray, iteration_count: int) -> FloatArray:
    """A center without rows keeps its position."""
    centers = centers.astype(np.float64)
    for _ in range(iteration_count):
        moments = index.compute_moments(centers)
        centers = centers + moments.residual_sums / np.where(moments.weights > 0, moments.weights, 1)[:, None]
    return centers


def fit_centers(points: FloatArray, weights: FloatArray | None, k: int, random: np.random.Generator) -> FloatArray:
    """Greedy k-means++, then LLOYD_ITERATION_COUNT Lloyd iterations, all on every row."""
    seeds = seed_centers(points, weights, k, random)
    return run_lloyd(CellIndex(points, weights, seeds), seeds, LLOYD_ITERATION_COUNT)
