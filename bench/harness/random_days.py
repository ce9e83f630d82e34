"""Days of clustered rows with random incidents, for chains of warm jobs on a sliding window.

An incident changes many rows on its first day, and fewer on later days. When that day leaves the window, the few rows
remain under a plan that was made for many.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from harness.arrays import FloatArray, IndexArray
from harness.datasets import Random, compute_zipf_shares

FILL_VALUES = (999, -9999, 9_999_999)
INCIDENTS_PER_WINDOW = 3


@dataclass(frozen=True)
class DayRows:
    rows: FloatArray
    weights: FloatArray


# Changes the rows with the given indexes.
RowChange = Callable[[DayRows, IndexArray, Random], None]


def draw_log_uniform(random: Random, low: float, high: float) -> float:
    return math.exp(random.uniform(math.log(low), math.log(high)))


def draw_group(random: Random, means: FloatArray, noise: float) -> RowChange:
    """A group near a segment or far from all. Its rows may be duplicates, and some may lie around it."""
    dimension = means.shape[1]
    center = random.choice(means) + draw_log_uniform(random, noise, 1e4) * random.normal(size=dimension)
    spread, stray_share = noise * random.choice([0, 0.1, 1, 1, 5]), random.choice([0, 0, 0.5])

    def change_rows(day: DayRows, indexes: IndexArray, random: Random) -> None:
        day.rows[indexes] = center + spread * random.normal(size=(len(indexes), dimension))
        strays = indexes[:5][random.random(len(indexes[:5])) < stray_share]
        day.rows[strays] += 0.3 * center * random.normal(size=(len(strays), dimension))

    return change_rows


def draw_fill_values(random: Random, means: FloatArray, noise: float) -> RowChange:
    """One column or all have a fill value. In a few rows, only some of those columns do."""
    dimension = means.shape[1]
    value, columns = random.choice(FILL_VALUES), random.permutation(dimension)[: random.choice([1, dimension])]

    def change_rows(day: DayRows, indexes: IndexArray, random: Random) -> None:
        is_filled = np.ones((len(indexes), len(columns)), bool)
        is_filled[2:7] = random.random(is_filled[2:7].shape) < 0.75
        cells = np.ix_(indexes, columns)
        day.rows[cells] = np.where(is_filled, value, day.rows[cells])

    return change_rows


def draw_outliers(random: Random, means: FloatArray, noise: float) -> RowChange:
    scale = draw_log_uniform(random, 3 * noise, 1e4)

    def change_rows(day: DayRows, indexes: IndexArray, random: Random) -> None:
        day.rows[indexes] += scale * random.normal(size=(len(indexes), means.shape[1]))

    return change_rows


def draw_changed_unit(random: Random, means: FloatArray, noise: float) -> RowChange:
    dimension = means.shape[1]
    factor, columns = random.choice([0.01, 2.54, 100, 1000]), random.permutation(dimension)
    columns = columns[: random.choice([1, dimension])]

    def change_rows(day: DayRows, indexes: IndexArray, random: Random) -> None:
        day.rows[np.ix_(indexes, columns)] *= factor

    return change_rows


def draw_changed_weights(random: Random, means: FloatArray, noise: float) -> RowChange:
    """A group whose rows weigh more or less than the others."""
    change_values, factor = draw_group(random, means, noise), draw_log_uniform(random, 1e-2, 1e2)

    def change_rows(day: DayRows, indexes: IndexArray, random: Random) -> None:
        change_values(day, indexes, random)
        day.weights[indexes] *= factor

    return change_rows


UNWEIGHTED_CHANGES = (draw_group, draw_group, draw_fill_values, draw_outliers, draw_changed_unit)


@dataclass(frozen=True)
class Incident:
    first_day: int
    first_row_count: float
    daily_factor: float  # On that count.
    last_row_count: float  # The mean number of rows on each day after it has faded.
    is_contiguous: bool  # Whether its rows are neighbors, and so mostly at one site.
    change_rows: RowChange

    def apply(self, day: int, day_rows: DayRows, random: Random) -> None:
        row_count = len(day_rows.rows)
        mean_count = self.first_row_count * self.daily_factor ** (day - self.first_day) + self.last_row_count
        count = min(row_count // 2, random.poisson(mean_count))
        indexes = random.choice(row_count, count, replace=False)
        if self.is_contiguous:
            indexes = random.integers(row_count - count) + np.arange(count)
        self.change_rows(day_rows, indexes, random)


@dataclass(frozen=True)
class RandomDays:
    """The rows of a day depend only on these fields and its number."""

    seed: int
    k: int
    dimension: int
    window_day_count: int
    day_row_count: int
    noise: float  # Per column. The segments' means have 1.
    weight_deviation: float | None  # Of the weights' logarithms, or None without weights.
    incidents_per_window: float = INCIDENTS_PER_WINDOW

    @cached_property
    def _segments(self) -> tuple[FloatArray, FloatArray]:
        """The means and the shares."""
        random = np.random.default_rng([self.seed, 0xD1])
        count = max(2, round(self.k * random.uniform(0.6, 1.3)))
        return random.normal(size=(count, self.dimension)), compute_zipf_shares(count, random.choice([0, 0, 1]))

    def _draw_incidents(self, day: int) -> list[Incident]:
        random = np.random.default_rng([self.seed, 0xD2, day])
        changes = UNWEIGHTED_CHANGES + (() if self.weight_deviation is None else (draw_changed_weights,))
        return [
            Incident(
                first_day=day,
                first_row_count=random.choice([1, *2 * [draw_log_uniform(random, 30, self.day_row_count / 2)]]),
                daily_factor=random.choice([0, 0, 0.3]),
                last_row_count=random.choice([0, 0.1, 0.3, 1, 3]),
                is_contiguous=random.random() < 0.5,
                change_rows=changes[random.integers(len(changes))](random, self._segments[0], self.noise),
            )
            for _ in range(random.poisson(self.incidents_per_window / self.window_day_count))
        ]

    def draw_day(self, day: int) -> DayRows:
        """An incident ends after two windows."""
        random = np.random.default_rng([self.seed, 0xD3, day])
        means, shares = self._segments
        rows = means[random.choice(len(means), self.day_row_count, p=shares)].astype(np.float32)
        rows += self.noise * random.standard_normal(rows.shape, np.float32)
        day_rows = DayRows(rows, random.lognormal(0, self.weight_deviation or 0, len(rows)))
        for first_day in range(max(0, day - 2 * self.window_day_count), day + 1):
            for incident in self._draw_incidents(first_day):
                incident.apply(day, day_rows, random)
        return day_rows
