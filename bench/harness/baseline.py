"""The single-machine baseline: greedy k-means++ and Lloyd iterations."""

from collections.abc import Iterator
from itertools import islice

import numpy as np

from harness import native
from harness.anchor_index import AnchorIndex
from harness.arrays import FloatArray, IndexArray

LLOYD_ITERATION_COUNT = 25
MAX_PROPOSAL_COUNT = 512


def _draw_trials(
    points: FloatArray, weights: FloatArray, costs: FloatArray, proposal_count: int, random: np.random.Generator
) -> Iterator[tuple[int, IndexArray, FloatArray]]:
    """Yields a row index, the rows whose cost it may lower as a center, and their squared distances from it.

    One pass over the rows serves all proposals. The caller may lower `costs` between trials: rejection keeps the
    probability of each trial proportional to weights * costs at the time when it is yielded.
    """
    probabilities = weights * costs
    proposals = random.choice(len(points), proposal_count, p=probabilities / probabilities.sum())
    thresholds = random.random(proposal_count) * costs[proposals]
    matrix = native.find_improvements(points, costs, points[proposals].astype(np.float64))
    for index, proposal in enumerate(proposals):
        if thresholds[index] < costs[proposal]:
            entries = slice(*matrix.indptr[index : index + 2])
            yield proposal, matrix.indices[entries], matrix.data[entries]


def seed_centers(points: FloatArray, weights: FloatArray | None, k: int, random: np.random.Generator) -> FloatArray:
    """Greedy k-means++ on float32 rows, with scikit-learn's 2 + ln k trials per center. Stops early at cost 0."""
    points = np.ascontiguousarray(points, np.float32)
    weights = np.ones(len(points)) if weights is None else weights
    trial_count = 2 + int(np.log(k))
    center_indexes = [random.choice(len(points), p=weights / weights.sum())]
    costs = native.find_nearest(points, points[center_indexes].astype(np.float64))[1]

    def compute_gain(trial: tuple[int, IndexArray, FloatArray]) -> float:
        _, rows, distances = trial
        return float((np.maximum(costs[rows] - distances, 0) * weights[rows]).sum())

    while len(center_indexes) < k and costs.any():
        # A proposal improves about 1 / len(center_indexes) of the rows, so this count bounds the memory.
        proposal_count = min(max(2 * len(center_indexes), trial_count), MAX_PROPOSAL_COUNT)
        stream = _draw_trials(points, weights, costs, proposal_count, random)
        while len(center_indexes) < k and len(trials := list(islice(stream, trial_count))) == trial_count:
            center_index, rows, distances = max(trials, key=compute_gain)
            costs[rows] = np.minimum(costs[rows], distances)
            center_indexes.append(center_index)
    return points[center_indexes].astype(np.float64)


def run_lloyd(index: AnchorIndex, centers: FloatArray, iteration_count: int) -> FloatArray:
    """A center without rows keeps its position."""
    centers = centers.astype(np.float64)
    for _ in range(iteration_count):
        moments = index.compute_moments(centers)
        centers = centers + moments.residual_sums / np.where(moments.weights > 0, moments.weights, 1)[:, None]
    return centers


def fit_centers(points: FloatArray, weights: FloatArray | None, k: int, random: np.random.Generator) -> FloatArray:
    """Greedy k-means++, then LLOYD_ITERATION_COUNT Lloyd iterations, all on every row."""
    seeds = seed_centers(points, weights, k, random)
    return run_lloyd(AnchorIndex(points, weights, seeds), seeds, LLOYD_ITERATION_COUNT)
