"""Data that a simpler sample index, anchor search or coreset selection gets wrong. Each docstring names which."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from harness.datasets import Dataset, Random, Shape, compute_zipf_shares, split_unevenly
from harness.field_kinds import build_dataset, draw_directions, draw_noise
from harness.product_random import compute_sketch_basis


def generate_clusters(distance: float, exponent: float, shape: Shape, random: Random) -> Dataset:
    """Noise of norm 1 around k vectors of norm `distance`, sorted by cluster. A uniform subsample misses small ones."""
    vectors = distance * draw_directions(random, shape.k, shape.dimension)
    labels = np.sort(random.choice(shape.k, shape.row_count, p=compute_zipf_shares(shape.k, exponent)))
    return build_dataset(vectors[labels] + draw_noise(random, shape.row_count, shape.dimension), shape.k, vectors)


def generate_corrupt_rows(count: int, distance: float, shape: Shape, random: Random) -> Dataset:
    """Overlapping clusters with `count` displaced rows. Anchors, selection and calibration must each keep them."""
    dataset = generate_clusters(0.7, 1, shape, random)
    indexes = random.choice(shape.row_count, count, replace=False)
    dataset.points[indexes] += distance * draw_directions(random, count, shape.dimension)
    return dataset


def generate_templates(copy_count: int, distance: float, shape: Shape, random: Random) -> Dataset:
    """Noise of norm 1, and k / 2 distant vectors that each fill `copy_count` consecutive rows, at no anchor cost."""
    points = draw_noise(random, shape.row_count, shape.dimension)
    vectors = distance * draw_directions(random, shape.k // 2, shape.dimension)
    for block, vector in zip(np.array_split(points, len(vectors)), vectors, strict=True):
        block[:copy_count] = vector
    return build_dataset(points, shape.k, np.vstack([vectors, np.zeros(shape.dimension)]))


def generate_constant_sites(shape: Shape, random: Random) -> Dataset:
    """Every other site repeats one row. Their distances to their segments' means are 0, so a score needs a constant."""
    dataset = generate_clusters(2, 1, shape, random)
    ends = np.cumsum(np.concatenate(dataset.site_sizes))
    for rows in np.split(dataset.points, ends[:-1])[::2]:
        rows[:] = 10 * draw_directions(random, 1, shape.dimension)
    return dataset


def generate_tiny_column_outliers(shape: Shape, random: Random) -> Dataset:
    """Three rows hold most of the variance of four tiny columns. Only a z-score finds them for `--standardize`."""
    points = draw_noise(random, shape.row_count, shape.dimension)
    points[random.choice(shape.row_count, 3, replace=False), :4] = random.normal(0, shape.row_count**0.5, (3, 4))
    points[:, :4] *= 1e-6
    return replace(build_dataset(points, shape.k), job_options={"standardize": True})


def generate_stray_rows(shape: Shape, random: Random) -> Dataset:
    """k / 2 tight clusters, and 4k rows at the same distance from the mean that hold most of the k-means cost."""
    dataset = replace(generate_clusters(300, 0, replace(shape, k=shape.k // 2), random), k=shape.k)
    random.shuffle(dataset.points)
    indexes = random.choice(shape.row_count, 4 * shape.k, replace=False)
    dataset.points[indexes] = 300 * draw_directions(random, len(indexes), shape.dimension)
    return dataset


def generate_null_space_outliers(distance: float, shape: Shape, random: Random) -> Dataset:
    """Five rows hold most of the cost, and would have ordinary sketches if the job's seed alone gave the projection.

    The dimension must exceed the sketch's. The clusters are at `distance` from the origin.
    """
    dataset, job_seed = generate_clusters(distance, 1, shape, random), 0
    basis, offsets = compute_sketch_basis(shape.dimension, job_seed), draw_directions(random, 5, shape.dimension)
    indexes = random.choice(shape.row_count, len(offsets), replace=False)
    dataset.points[indexes] += 2 * shape.row_count**0.5 * (offsets - offsets @ basis.T @ basis)
    return replace(dataset, job_options={"seed": job_seed})


def generate_tied_missing_values(shape: Shape, random: Random) -> Dataset:
    """Rare missing-value codes in k - 1 columns. A row with two codes is costly, and tied between two clusters."""
    points = random.standard_normal((shape.row_count, shape.dimension), np.float32)
    columns = points[:, : shape.k - 1]
    columns[random.random(columns.shape) < 0.003] = -999
    return split_unevenly(points, shape.k, region_count=1)


def generate_dominant_outliers(shape: Shape, random: Random) -> Dataset:
    """Unit rows of rank 20, and 40 k outliers with 70% of the cost. Sizing by variance leaves too few unit rows."""
    rank, count = min(20, shape.dimension), 40 * shape.k
    basis = np.linalg.qr(draw_noise(random, shape.dimension, rank)).Q
    points = draw_directions(random, shape.row_count, rank) @ basis.T
    start = 0.45 * points[: shape.k]
    distance = (7 / 3 * shape.row_count / count) ** 0.5
    points[random.choice(shape.row_count, count, replace=False)] = distance * draw_noise(random, count, shape.dimension)
    return build_dataset(points, shape.k, start)


SAMPLING_KINDS: dict[str, Callable[[Shape, Random], Dataset]] = {
    "sorted_clusters": partial(generate_clusters, 2, 0),
    "small_distant_clusters": partial(generate_clusters, 30, 3),
    "corrupt_row": partial(generate_corrupt_rows, 1, 3000),
    "corrupt_rows_5": partial(generate_corrupt_rows, 5, 1000),
    "corrupt_rows_2000": partial(generate_corrupt_rows, 2000, 30),
    "distant_duplicates_200": partial(generate_templates, 200, 20),
    "distant_duplicates_3": partial(generate_templates, 3, 300),
    "tied_missing_values": generate_tied_missing_values,
    "dominant_outliers": generate_dominant_outliers,
    "constant_sites": generate_constant_sites,
    "tiny_column_outliers": generate_tiny_column_outliers,
    "stray_rows": generate_stray_rows,
    "null_space_outliers": partial(generate_null_space_outliers, 2),
    "null_space_rows_beside_tight_clusters": partial(generate_null_space_outliers, 1000),
}
