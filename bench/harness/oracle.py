"""The float64 definition of k-means cost. Every reported cost and error comes from this module."""

import numpy as np
from scipy.spatial.distance import cdist

from harness.arrays import FloatArray, IndexArray, compute_squared_norms, map_parallel, split_rows

RELATIVE_TOLERANCE = 1e-9


def assign_rows(
    points: FloatArray, centers: FloatArray, excluded_labels: IndexArray | None = None
) -> tuple[IndexArray, FloatArray]:
    """Returns each row's nearest center and its squared distance, within RELATIVE_TOLERANCE on any finite input.

    A matrix product proposes the center and the distance is taken from differences. Rows for which the product's
    rounding error could hide a nearer center are compared with every center directly. A row may not use its entry of
    `excluded_labels`.
    """
    centers = np.asarray(centers, np.float64)
    dimension = centers.shape[1]
    origin = np.median(centers, axis=0)
    center_norms = compute_squared_norms(centers - origin)
    factors = -2 * (centers - origin).T
    labels = np.empty(len(points), np.int64)
    costs = np.empty(len(points))

    def assign_block(block: slice) -> None:
        rows = points[block].astype(np.float64)
        shifted_rows = rows - origin
        scores = shifted_rows @ factors
        scores += center_norms
        if excluded_labels is not None:
            scores[np.arange(len(rows)), excluded_labels[block]] = np.inf
        block_labels = scores.argmin(axis=1)
        block_costs = compute_squared_norms(rows - centers[block_labels])
        margins = 8 * (dimension + 4) * np.finfo(np.float64).eps * (compute_squared_norms(shifted_rows) + block_costs)
        uncertain = np.flatnonzero((margins > RELATIVE_TOLERANCE * block_costs) & (block_costs > 0))
        thresholds = scores[uncertain, block_labels[uncertain]] + margins[uncertain]
        ambiguous = uncertain[(scores[uncertain] <= thresholds[:, None]).sum(axis=1) > 1]
        if len(ambiguous):
            distances = cdist(rows[ambiguous], centers, "sqeuclidean")
            if excluded_labels is not None:
                distances[np.arange(len(ambiguous)), excluded_labels[block][ambiguous]] = np.inf
            block_labels[ambiguous], block_costs[ambiguous] = distances.argmin(axis=1), distances.min(axis=1)
        labels[block], costs[block] = block_labels, block_costs

    list(map_parallel(assign_block, split_rows(len(points), max(4 * dimension, 2 * len(centers)))))
    return labels, costs


def compute_cost(points: FloatArray, centers: FloatArray, weights: FloatArray | None = None) -> float:
    """Returns the weighted sum of squared distances from each row to its nearest center."""
    costs = assign_rows(points, centers)[1]
    return float(costs.sum() if weights is None else (costs * weights).sum())


def compute_removal_costs(points: FloatArray, centers: FloatArray, weights: FloatArray) -> FloatArray:
    """Returns the cost without each one of at least two `centers`, followed by the cost of all."""
    labels, costs = assign_rows(points, centers)
    increases = (assign_rows(points, centers, excluded_labels=labels)[1] - costs) * weights
    return np.asarray((costs * weights).sum() + np.bincount(labels, increases, len(centers) + 1))


def compute_ratio(actual_cost: float, expected_cost: float) -> float:
    """Returns actual_cost / expected_cost, where 0 / 0 is 1 and any other cost over 0 is infinite."""
    if expected_cost == 0:
        return 1.0 if actual_cost == 0 else np.inf
    return actual_cost / expected_cost
