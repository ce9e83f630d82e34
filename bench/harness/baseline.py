"""The single-machine baseline: greedy k-means++ and Lloyd iterations."""

from functools import partial

import numpy as np
from numpy.typing import DTypeLike

from harness.arrays import FloatArray, compute_squared_norms, map_parallel, split_rows
from harness.cell_index import CellIndex

LLOYD_ITERATION_COUNT = 25


def seed_centers(
    points: FloatArray, weights: FloatArray | None, k: int, random: np.random.Generator, dtype: DTypeLike = np.float64
) -> FloatArray:
    """Greedy k-means++ with scikit-learn's 2 + ln k trials per center. Stops early when the cost reaches 0.

    dtype=float32 is twice as fast, and requires clusters whose radii are at least 1% of their distances.
    """
    weights = np.ones(len(points)) if weights is None else weights
    trial_count = 2 + int(np.log(k))
    origin = points[random.choice(len(points), p=weights / weights.sum())].astype(np.float64)

    def build_columns(block: slice) -> FloatArray:
        """A column is (x, |x|^2, 1), so its product with (-2c, 1, |c|^2) is |x - c|^2."""
        rows = points[block] - origin
        return np.array([*rows.T, compute_squared_norms(rows), np.ones(len(rows))], dtype)

    blocks = split_rows(len(points), 2 * points.shape[1] + 16)
    columns = list(map_parallel(build_columns, blocks))
    costs = np.concatenate([block_columns[-2] for block_columns in columns])
    block_weights = [weights[block].astype(dtype) for block in blocks]
    trial_costs = [np.empty((trial_count, len(item)), dtype) for item in block_weights]

    def evaluate_trials(factors: FloatArray, index: int) -> FloatArray:
        distances = np.matmul(factors, columns[index], out=trial_costs[index])
        totals: FloatArray = np.minimum(distances, costs[blocks[index]], out=distances) @ block_weights[index]
        return totals.astype(np.float64)

    def accept_trial(trial_index: int, index: int) -> float:
        return float(np.maximum(trial_costs[index][trial_index], 0, out=costs[blocks[index]]) @ block_weights[index])

    def draw_rows(index: int, row_count: int) -> FloatArray:
        cumulative_costs = np.cumsum(costs[blocks[index]] * weights[blocks[index]])
        thresholds = random.random(row_count) * cumulative_costs[-1]
        rows: FloatArray = points[blocks[index]][cumulative_costs.searchsorted(thresholds)]
        return rows

    centers, block_costs = [origin], np.array([costs[block] @ weights[block] for block in blocks])
    while len(centers) < k and block_costs.any():
        counts = random.multinomial(trial_count, block_costs / block_costs.sum())
        trials = np.concatenate([draw_rows(index, count) for index, count in enumerate(counts) if count], dtype=float)
        offsets = trials - origin
        factors = np.column_stack([-2 * offsets, np.ones(trial_count), compute_squared_norms(offsets)]).astype(dtype)
        best = int(np.argmin(sum(map_parallel(partial(evaluate_trials, factors), range(len(blocks))))))
        block_costs = np.array([accept_trial(best, index) for index in range(len(blocks))])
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
