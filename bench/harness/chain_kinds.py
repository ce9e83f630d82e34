"""Distributions that change from day to day, for chains of warm jobs on a sliding window.

The first night's window ends with day 0, and a change starts on day 1.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from typing import Any

import numpy as np

from harness.arrays import FloatArray, IndexArray
from harness.datasets import Random, compute_zipf_shares, load_image_patches
from harness.field_kinds import draw_directions, draw_noise


@dataclass(frozen=True)
class Day:
    number: int
    phase: float  # From 0 before the change to 1 after it.
    row_count: int
    random: Random


@dataclass(frozen=True)
class Population:
    """What all days of a chain share."""

    k: int
    dimension: int
    seed: int

    def _draw_vectors(self, stream: int) -> FloatArray:
        return np.random.default_rng([self.seed, stream]).standard_normal((2 * self.k, self.dimension), np.float32)

    @cached_property
    def means(self) -> FloatArray:
        return self._draw_vectors(0xC1)

    @cached_property
    def velocities(self) -> FloatArray:
        return self._draw_vectors(0xC2)

    @cached_property
    def fields(self) -> FloatArray:
        """Two fields of k unit vectors each, which are one-hot if the dimension allows it."""
        if 2 * self.k <= self.dimension:
            return np.eye(2 * self.k, self.dimension, dtype=np.float32)
        return draw_directions(np.random.default_rng([self.seed, 0xC3]), 2 * self.k, self.dimension)

    def draw_normal(self, day: Day) -> FloatArray:
        return day.random.standard_normal((day.row_count, self.dimension), np.float32)

    def draw_field(self, day: Day, index: int) -> FloatArray:
        return self.fields[index * self.k + day.random.integers(self.k, size=day.row_count)]


DayGenerator = Callable[[Population, Day], FloatArray]


def draw_embeddings(population: Population, day: Day, displacement: float = 0) -> FloatArray:
    """Unit rows around 2·k overlapping topics with Zipf sizes."""
    labels = day.random.choice(2 * population.k, day.row_count, p=compute_zipf_shares(2 * population.k, 1))
    rows = population.draw_normal(day) + (0.7 * population.means + displacement * population.velocities)[labels]
    rows *= np.arange(1, population.dimension + 1, dtype=np.float32) ** -0.4
    return np.asarray(rows / np.linalg.norm(rows, axis=1, keepdims=True))


def draw_drifting_topics(population: Population, day: Day) -> FloatArray:
    return draw_embeddings(population, day, 0.5 * day.phase)


def draw_weak_topics(population: Population, day: Day) -> FloatArray:
    """Topics that barely stand out replace one Gaussian of equal variance."""
    variance = 2.74 * math.log(population.k) / population.dimension
    topics = population.means[day.random.integers(population.k, size=day.row_count)]
    noise = population.draw_normal(day)
    return math.sqrt(1 + variance * (1 - day.phase)) * noise + math.sqrt(variance * day.phase) * topics


def _draw_segments(population: Population, day: Day, centers_per_segment: int) -> tuple[IndexArray, FloatArray]:
    """Returns each row's segment, and its mean. The segments are separated."""
    segments = day.random.integers(max(1, population.k // centers_per_segment), size=day.row_count)
    return segments, 6 * population.means[segments]


def draw_segment_topics(population: Population, day: Day) -> FloatArray:
    """Weak topics arise in each segment. Over all segments, they barely change the covariance."""
    topic_count = min(256, population.k)
    segments, means = _draw_segments(population, day, topic_count)
    variance = day.phase * (2 * math.log(topic_count) + population.dimension / 100) / population.dimension
    topics = population.velocities[segments * topic_count + day.random.integers(topic_count, size=day.row_count)]
    return np.asarray(means + math.sqrt(1 - variance) * population.draw_normal(day) + math.sqrt(variance) * topics)


def draw_binary_columns(population: Population, day: Day, segment_share: float = 1) -> FloatArray:
    """In segments with 8 centers, 3 of the first 16 columns turn from normal to ±1, which changes no moment below the
    fourth. Any further columns vary little."""
    segments, means = _draw_segments(population, day, 8)
    residuals = population.draw_normal(day)
    residuals[:, 16:] *= 0.05
    rows = np.flatnonzero((segments < segment_share * population.k / 8) & (day.random.random(len(means)) < day.phase))
    for offset in range(3):
        residuals[rows, (segments[rows] + offset) % 16] = day.random.choice([-1, 1], len(rows))
    return means + residuals


def draw_varying_columns(population: Population, day: Day) -> FloatArray:
    """The last quarter of the columns is constant at first."""
    rows = population.draw_normal(day)
    rows[:, -population.dimension // 4 :] *= 1.5 * day.phase
    return rows


def draw_overtaking_field(population: Population, day: Day) -> FloatArray:
    """The weaker of two categorical fields becomes the stronger one."""
    return population.draw_field(day, 0) + (0.8 + 0.45 * day.phase) * population.draw_field(day, 1)


def draw_hidden_field(population: Population, day: Day) -> FloatArray:
    """Noise becomes a second field with the same column moments, and so the same cost under the earlier centers."""
    second_field = population.fields[population.k :]
    noise = second_field.mean(axis=0) + second_field.std(axis=0) * population.draw_normal(day)
    is_structured = day.random.random((day.row_count, 1)) < day.phase
    return population.draw_field(day, 0) + 1.25 * np.where(is_structured, population.draw_field(day, 1), noise)


def draw_transient_outliers(population: Population, day: Day) -> FloatArray:
    """Days 3 and 4 have scattered rows with about 40% of the window's cost."""
    rows = draw_embeddings(population, day)
    count = day.row_count // 30 if day.number in (3, 4) else 0
    rows[day.random.choice(len(rows), count, replace=False)] += 14 * draw_noise(day.random, count, rows.shape[1])
    return rows


def draw_sales_peak(population: Population, day: Day) -> FloatArray:
    """Days 3 to 6 have three times the rows, with larger values."""
    if not 3 <= day.number <= 6:
        return draw_embeddings(population, day)
    return 1.5 * draw_embeddings(population, replace(day, row_count=3 * day.row_count))


def draw_changing_unit(population: Population, day: Day) -> FloatArray:
    rows = draw_embeddings(population, day)
    rows[:, 0] *= 30**day.phase
    return rows


def draw_mixed_scales(population: Population, day: Day) -> FloatArray:
    """Drifting topics in columns whose scales span four decades, around a common offset."""
    return 5 + draw_drifting_topics(population, day) * np.logspace(-2, 2, population.dimension, dtype=np.float32)


def draw_mixed_lengths(population: Population, day: Day) -> FloatArray:
    return draw_drifting_topics(population, day) * day.random.lognormal(size=(day.row_count, 1))


def draw_image_patches(population: Population, day: Day) -> FloatArray:
    """Real data. Later days have more patches of the first photographs, and fewer of the last."""
    patches = load_image_patches(2 * day.row_count, day.random, math.isqrt(population.dimension))
    odds = np.linspace(1 + day.phase, 1 - day.phase, len(patches)) + 0.01
    return patches[day.random.choice(len(patches), day.row_count, replace=False, p=odds / odds.sum())]


@dataclass(frozen=True)
class ChainKind:
    draw_day: DayGenerator
    k: int = 32
    dimension: int = 64
    is_slow: bool = False  # Whether the change takes a window's days to complete.
    is_stationary: bool = False
    # Whether earlier days are revised and filled in late, and a site is excluded on some nights.
    has_revisions: bool = False
    job_options: dict[str, Any] = field(default_factory=dict)


_CHANGES = {
    "weak_topics": ChainKind(draw_weak_topics, k=70, dimension=256),
    "segment_topics": ChainKind(draw_segment_topics, k=2048, dimension=48),
    "binary_columns": ChainKind(draw_binary_columns, k=4096, dimension=16),
    "some_binary_columns": ChainKind(partial(draw_binary_columns, segment_share=0.5), k=4096, dimension=16),
    "varying_columns": ChainKind(draw_varying_columns, k=100, dimension=32),
    "overtaking_field": ChainKind(draw_overtaking_field, k=48, dimension=96),
    "hidden_field": ChainKind(draw_hidden_field, k=48, dimension=96),
    "changing_unit": ChainKind(draw_changing_unit),
}
CHAIN_KINDS = {
    "stationary": ChainKind(draw_embeddings, is_stationary=True),
    "drift": ChainKind(draw_drifting_topics, is_slow=True),
    **_CHANGES,
    **{f"{name}_slow": replace(kind, is_slow=True) for name, kind in _CHANGES.items()},
    "transient_outliers": ChainKind(draw_transient_outliers),
    "sales_peak": ChainKind(draw_sales_peak),
    "revisions": ChainKind(
        draw_embeddings, is_stationary=True, has_revisions=True, job_options={"allow_empty_sites": True}
    ),
    "standardized": ChainKind(draw_mixed_scales, is_slow=True, job_options={"standardize": True}),
    "cosine": ChainKind(draw_mixed_lengths, is_slow=True, job_options={"metric": "cosine"}),
    "image_patches": ChainKind(draw_image_patches, is_slow=True),
}
