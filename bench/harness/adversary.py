"""Searches for the center sets on which a coreset's cost is furthest from the data's."""

from dataclasses import dataclass

import numpy as np

from harness.arrays import FloatArray, compute_squared_norms
from harness.cell_index import CellIndex
from harness.oracle import compute_ratio


@dataclass(frozen=True)
class Candidate:
    """A center set and its signed error, cost(coreset) / cost(data) - 1."""

    centers: FloatArray
    error: float


@dataclass(frozen=True)
class Strategy:
    step_size: float = 0.15
    momentum: float = 0.8


class Adversary:
    def __init__(self, data: CellIndex, coreset: CellIndex, k: int, random: np.random.Generator) -> None:
        self._data, self._coreset, self._k, self._random = data, coreset, k, random

    def evaluate_centers(self, centers: FloatArray) -> Candidate:
        costs = (index.compute_moments(centers).total_cost for index in (self._coreset, self._data))
        return Candidate(centers, compute_ratio(*costs) - 1)

    def attack(self, starts: list[Candidate], sign: int, step_count: int) -> Candidate:
        best = starts[0]
        centers, velocity = best.centers, np.zeros(best.centers.shape)
        for step in range(step_count):
            expected, actual = self._data.compute_moments(centers), self._coreset.compute_moments(centers)
            ratio = compute_ratio(actual.total_cost, expected.total_cost)
            if sign * (ratio - 1) > sign * best.error:
                best = Candidate(centers, ratio - 1)
            gradient = ratio * expected.residual_sums - actual.residual_sums
            if step == 0:
                radii = np.sqrt(expected.costs / np.maximum(expected.weights, 1))
            norms = np.sqrt(compute_squared_norms(gradient))
            velocity = 0.8 * velocity + gradient * (radii / np.where(norms > 0, norms, 1))[:, None]
            centers = centers + sign * 0.15 * (1 - step / step_count) * velocity
        return best
