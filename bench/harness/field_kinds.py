"""Data with several k-partitions of similar cost. A job calibrates one of them, and an attack starts from another."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from harness.arrays import FloatArray
from harness.datasets import Dataset, Random, Shape, split_unevenly
from harness.product_random import compute_version1_axes


def draw_noise(random: Random, row_count: int, dimension: int) -> FloatArray:
    """Returns Gaussian rows with a mean squared norm of 1."""
    rows = random.standard_normal((row_count, dimension), np.float32)
    rows *= dimension**-0.5
    return rows


def draw_directions(random: Random, row_count: int, dimension: int) -> FloatArray:
    rows = draw_noise(random, row_count, dimension)
    return np.asarray(rows / np.linalg.norm(rows, axis=1, keepdims=True))


def build_dataset(points: FloatArray, k: int, *attack_starts: FloatArray) -> Dataset:
    return replace(split_unevenly(points, k), attack_starts=[start[:k].astype(np.float64) for start in attack_starts])


def generate_fields(field_count: int, amplitude: float, shape: Shape, random: Random) -> Dataset:
    """Noise of norm 1, plus one of k random vectors of norm `amplitude` from each of independent fields."""
    points = draw_noise(random, shape.row_count, shape.dimension)
    fields = [amplitude * draw_directions(random, shape.k, shape.dimension) for _ in range(field_count)]
    for vectors in fields:
        points += vectors[random.integers(shape.k, size=shape.row_count)]
    return build_dataset(points, shape.k, *fields[:2])


def generate_fields_and_outliers(shape: Shape, random: Random) -> Dataset:
    """Two fields of norm 1, and 40 k isotropic outliers with 42% of the cost. An attack abandons the outliers."""
    dataset, count = generate_fields(2, 1, shape, random), 40 * shape.k
    distance = (2 * 0.42 / 0.58 * shape.row_count / count) ** 0.5
    dataset.points[-count:] = distance * draw_noise(random, count, shape.dimension)
    return dataset


def generate_uneven_fields(shape: Shape, random: Random) -> Dataset:
    """Two fields of norms 1.5 and 1, each vector scaled by a log-normal factor, and noise of norm 0.2."""
    points, fields = 0.2 * draw_noise(random, shape.row_count, shape.dimension), []
    for amplitude in (1.5, 1):
        factors = amplitude * random.lognormal(0, 0.5, (shape.k, 1)).astype(np.float32)
        fields.append(factors * draw_directions(random, shape.k, shape.dimension))
        points += fields[-1][random.integers(shape.k, size=shape.row_count)]
    return build_dataset(points, shape.k, *fields)


def generate_weak_one_hot(shape: Shape, random: Random) -> Dataset:
    """A one-hot field of up to k categories with the value 0.14, and one of the other columns with the value 1."""
    width, points = min(shape.k, shape.dimension // 2), np.zeros((shape.row_count, shape.dimension), np.float32)
    points[np.arange(shape.row_count), random.integers(width, size=shape.row_count)] = 0.14
    points[np.arange(shape.row_count), random.integers(width, shape.dimension, shape.row_count)] = 1
    mean, axes = points.mean(axis=0, dtype=np.float64), np.eye(width, shape.dimension)
    return build_dataset(points, shape.k, mean + axes, mean + 0.14 * axes)


def generate_weak_field_on_fixed_axes(shape: Shape, random: Random) -> Dataset:
    """Four distant groups. Each has noise of norm 1 on a quarter of a fixed basis, and a field of 0.15 on the rest."""
    dimension, groups = 1 << shape.dimension.bit_length() - 1, np.arange(shape.k) % 4
    axes, means = compute_version1_axes(dimension), 5 * draw_directions(random, 4, dimension)[groups]
    is_field = np.arange(dimension) % 4 != groups[:, None]
    vectors = np.sign(draw_noise(random, shape.k, dimension)) * is_field / (0.75 * dimension) ** 0.5
    labels = random.integers(shape.k, size=shape.row_count)
    coordinates = np.where(is_field[labels], 0.15 * vectors[labels], 2 * draw_noise(random, len(labels), dimension))
    return build_dataset(coordinates @ axes + means[labels], shape.k, vectors @ axes + means)


def generate_weak_topics(shape: Shape, random: Random) -> Dataset:
    """Unit rows with k equal topics that carry 5% of the variance."""
    topics = 0.05**0.5 * draw_directions(random, shape.k, shape.dimension)
    points = 0.95**0.5 * draw_noise(random, shape.row_count, shape.dimension)
    points += topics[random.integers(shape.k, size=shape.row_count)]
    points /= np.linalg.norm(points, axis=1, keepdims=True)
    return build_dataset(points, shape.k, topics)


def generate_categories(field_count: int, shape: Shape, random: Random) -> Dataset:
    """One-hot fields of equal width, with equally frequent categories."""
    points = np.zeros((shape.row_count, shape.dimension), np.float32)
    for columns in np.array_split(np.arange(shape.dimension), field_count):
        points[np.arange(shape.row_count), random.choice(columns, shape.row_count)] = 1
    return build_dataset(points, shape.k, points.mean(axis=0, dtype=np.float64) + np.eye(shape.dimension))


def generate_stores(dense_share: float, dense_offset: float, shape: Shape, random: Random) -> Dataset:
    """A one-hot store field with the value 2, and a one-hot category field with the value 1.

    `dense_share` of the rows have noise of norm 4 in the other columns. With a mean of `dense_offset` deviations,
    those rows have neither field.
    """
    store_count, width = min(shape.k // 2, shape.dimension // 4), min(shape.k - 1, shape.dimension // 4)
    points = np.zeros((shape.row_count, shape.dimension), np.float32)
    points[np.arange(shape.row_count), random.integers(store_count, size=shape.row_count)] = 2
    points[np.arange(shape.row_count), store_count + random.integers(width, size=shape.row_count)] = 1
    dense_rows, dense_width = points[: int(dense_share * shape.row_count)], shape.dimension - store_count - width
    dense_rows[:, -dense_width:] = 4 * (
        draw_noise(random, len(dense_rows), dense_width) + dense_offset / dense_width**0.5
    )
    if dense_offset:
        dense_rows[:, :-dense_width] = 0
    dense_cost = 16 * dense_share / (1 - dense_share if dense_offset else 1)
    centers = 0.7 * (4 + dense_cost) ** 0.5 * np.eye(width, shape.dimension, store_count)
    return build_dataset(points, shape.k, np.vstack([centers, dense_rows.mean(axis=0)]) if dense_offset else centers)


FIELD_KINDS: dict[str, Callable[[Shape, Random], Dataset]] = {
    **{
        f"fields_{count}_norm_{amplitude}": partial(generate_fields, count, amplitude)
        for count, amplitude in ((2, 0.5), (2, 0.7), (2, 3), (4, 3))
    },
    "fields_and_outliers": generate_fields_and_outliers,
    "uneven_fields": generate_uneven_fields,
    "weak_one_hot": generate_weak_one_hot,
    "weak_field_on_fixed_axes": generate_weak_field_on_fixed_axes,
    "weak_topics": generate_weak_topics,
    **{f"categories_{count}": partial(generate_categories, count) for count in (2, 4)},
    "stores": partial(generate_stores, 0.25, 0),
    "stores_and_dense_rows": partial(generate_stores, 0.75, 4),
}
