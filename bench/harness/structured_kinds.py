"""Data with fine structure inside a k-means cluster, which a quantizer or a sample size chosen per cluster can miss."""

from collections.abc import Callable
from functools import partial, reduce

import numpy as np

from harness.arrays import FloatArray
from harness.datasets import Dataset, Random, Shape, compute_zipf_shares, divide_rows, split_unevenly


def _draw_normal(random: Random, row_count: int, dimension: int) -> FloatArray:
    return random.standard_normal((row_count, dimension), np.float32)


def _draw_rotation(random: Random, dimension: int) -> FloatArray:
    return np.linalg.qr(_draw_normal(random, dimension, dimension)).Q


def _draw_low_rank(rank: int, shape: Shape, random: Random) -> FloatArray:
    """One Gaussian with equal variances in a random subspace, and a mean squared norm of 1."""
    basis = _draw_rotation(random, shape.dimension)[:rank]
    return np.asarray(_draw_normal(random, shape.row_count, len(basis)) @ basis / len(basis) ** 0.5)


def generate_subspaces(rank: int, centers_per_cluster: int, shape: Shape, random: Random) -> Dataset:
    """Separated clusters of equal size, each Gaussian in its own random subspace."""
    rank, clusters = min(rank, shape.dimension), []
    for indexes in np.array_split(np.arange(shape.row_count), max(1, shape.k // centers_per_cluster)):
        basis = _draw_normal(random, rank, shape.dimension) / rank**0.5
        clusters.append(_draw_normal(random, len(indexes), rank) @ basis + 3 * _draw_normal(random, 1, shape.dimension))
    return split_unevenly(random.permutation(np.concatenate(clusters)), shape.k)


def generate_equidistant_clusters(clusters_per_center: float, radius: float, shape: Shape, random: Random) -> Dataset:
    """Nearly equidistant clusters of equal size. With radius=0 they are duplicates.

    A good solution gives k - 1 clusters their own center and merges all others into one, which looks isotropic.
    Any other choice of k - 1 clusters is about as good, and exposes the quantization error of the merged rows.
    """
    means = _draw_normal(random, round(clusters_per_center * shape.k), shape.dimension)
    means *= shape.dimension**0.5 / np.linalg.norm(means, axis=1, keepdims=True)
    points = means[random.integers(len(means), size=shape.row_count)]
    return split_unevenly(points + radius * _draw_normal(random, shape.row_count, shape.dimension), shape.k)


def generate_nested_clusters(subcluster_count: int, shape: Shape, random: Random) -> Dataset:
    """k / 2 separated clusters, each made of `subcluster_count` tight ones."""
    means = np.repeat(3 * _draw_normal(random, max(1, shape.k // 2), shape.dimension), subcluster_count, axis=0)
    means += _draw_normal(random, len(means), shape.dimension)
    points = means[random.integers(len(means), size=shape.row_count)]
    return split_unevenly(points + 0.02 * _draw_normal(random, shape.row_count, shape.dimension), shape.k)


def generate_structured_minority(share: float, shape: Shape, random: Random) -> Dataset:
    """Isotropic rows, and a `share` of rows in 2k tight clusters that hold half of the cost."""
    points = _draw_normal(random, shape.row_count, shape.dimension)
    means = _draw_normal(random, 2 * shape.k, shape.dimension) * ((1 - share) / share) ** 0.5
    indexes = np.flatnonzero(random.random(shape.row_count) < share)
    points[indexes] = 0.05 * points[indexes] + means[random.integers(len(means), size=len(indexes))]
    return split_unevenly(points, shape.k)


def generate_peaked_subspaces(shape: Shape, random: Random) -> Dataset:
    """Clusters of rank 8, in which half of the rows are near-duplicates of 2k rows."""
    points = generate_subspaces(8, 4, shape, random).points
    indexes = np.flatnonzero(random.random(shape.row_count) < 0.5)
    noise = 0.01 * _draw_normal(random, len(indexes), shape.dimension)
    points[indexes] = points[random.integers(2 * shape.k, size=len(indexes))] + noise
    return split_unevenly(points, shape.k)


def generate_one_hot(field_count: int, noise: float, shape: Shape, random: Random) -> Dataset:
    """`field_count` one-hot fields with mildly skewed categories, plus Gaussian noise of norm `noise`."""
    points = _draw_normal(random, shape.row_count, shape.dimension) * (noise / shape.dimension**0.5)
    for columns in np.array_split(np.arange(shape.dimension), min(field_count, shape.dimension)):
        categories = random.choice(columns, shape.row_count, p=compute_zipf_shares(len(columns), 0.25))
        points[np.arange(shape.row_count), categories] += 1
    return split_unevenly(points, shape.k)


def generate_rotated_one_hot(field_count: int, noise: float, shape: Shape, random: Random) -> Dataset:
    """Rows that are sparse, but not in the basis of their columns."""
    points = generate_one_hot(field_count, noise, shape, random).points
    return split_unevenly(points @ _draw_rotation(random, shape.dimension), shape.k)


def generate_token_sums(tokens_per_center: int, term_count: int, shape: Shape, random: Random) -> Dataset:
    """Each row is the sum of `term_count` out of tokens_per_center * k random vectors, like a pooled text embedding."""
    tokens = _draw_normal(random, tokens_per_center * shape.k, shape.dimension)
    terms = (tokens[random.integers(len(tokens), size=shape.row_count)] for _ in range(term_count))
    return split_unevenly(reduce(np.add, terms), shape.k)


def generate_two_fields(shape: Shape, random: Random) -> Dataset:
    """Each row adds one vector from each of two sets of k. Solutions fit the first set, whose norms are 10% larger."""
    points = 0.05 * _draw_normal(random, shape.row_count, shape.dimension)
    for scale in (1, 0.9):
        points += (scale * _draw_normal(random, shape.k, shape.dimension))[random.integers(shape.k, size=len(points))]
    return split_unevenly(points, shape.k)


def generate_duplicates_in_regions(shape: Shape, random: Random) -> Dataset:
    """k separated clusters of six distinct rows, which all occur in each of 16 regions."""
    rows = np.repeat(5 * _draw_normal(random, shape.k, shape.dimension), 6, axis=0)
    rows += _draw_normal(random, len(rows), shape.dimension)
    site_sizes = [[size] for size in divide_rows(shape.row_count, np.ones(16))]
    return Dataset(rows[random.integers(len(rows), size=shape.row_count)], site_sizes, shape.k)


def generate_sphere(rank: int, shape: Shape, random: Random) -> Dataset:
    """Uniform on the unit sphere of a subspace. All rows cost about the same, so sampling by cost gains nothing."""
    points = _draw_low_rank(rank, shape, random)
    return split_unevenly(points / np.linalg.norm(points, axis=1, keepdims=True), shape.k)


def generate_one_cluster(rank: int, region_shares: list[float], shape: Shape, random: Random) -> Dataset:
    """One Gaussian of `rank` dimensions, on one site per region."""
    site_sizes = [[size] for size in divide_rows(shape.row_count, np.array(region_shares))]
    return Dataset(_draw_low_rank(rank, shape, random), site_sizes, shape.k)


def generate_cheap_regions(shape: Shape, random: Random) -> Dataset:
    """One cluster of rank 16. Three regions hold half of the rows, at a tenth of the first region's radius."""
    dataset = generate_one_cluster(16, [3, 1, 1, 1], shape, random)
    dataset.points[shape.row_count // 2 :] *= 0.1
    return dataset


def generate_cheap_cells(shape: Shape, random: Random) -> Dataset:
    """One cluster of rank 16, and k tiny distant ones that attract anchors and samples, yet cost only 3% if omitted."""
    points = _draw_low_rank(16, shape, random)
    indexes = np.flatnonzero(random.random(shape.row_count) < 0.002)
    means = _draw_normal(random, shape.k, shape.dimension) * (0.03 / 0.002 / shape.dimension) ** 0.5
    points[indexes] = 0.05 * points[indexes] + means[random.integers(shape.k, size=len(indexes))]
    return split_unevenly(points, shape.k)


def generate_ulp_clusters(ulp_count: float, shape: Shape, random: Random) -> Dataset:
    """Clusters whose standard deviation is `ulp_count` float32 units in the last place, which is 1 in [2^23, 2^24).

    The means are integers, so that float32 centers can represent them.
    """
    means = random.integers(9_000_000, 16_000_000, (max(1, shape.k * 4 // 5), shape.dimension))
    points = means[random.integers(len(means), size=shape.row_count)]
    return split_unevenly(points + ulp_count * _draw_normal(random, shape.row_count, shape.dimension), shape.k)


STRUCTURED_KINDS: dict[str, Callable[[Shape, Random], Dataset]] = {
    **{
        f"rank_{rank}_split_{count}": partial(generate_subspaces, rank, count)
        for rank in (2, 8, 32, 128)
        for count in (2, 16)
    },
    **{f"equidistant_{count:g}k": partial(generate_equidistant_clusters, count, 0.02) for count in (1.25, 2, 4, 16)},
    **{f"distinct_rows_{count}k": partial(generate_equidistant_clusters, count, 0) for count in (2, 10, 50)},
    **{f"nested_{count}": partial(generate_nested_clusters, count) for count in (4, 32, 256)},
    **{f"minority_{percent}_percent": partial(generate_structured_minority, percent / 100) for percent in (1, 20)},
    "peaked_subspaces": generate_peaked_subspaces,
    "one_hot_noisy": partial(generate_one_hot, 1, 0.05),
    **{f"one_hot_{count}_fields": partial(generate_one_hot, count, 0) for count in (2, 4, 8)},
    **{f"rotated_one_hot_{count}_fields": partial(generate_rotated_one_hot, count, 0) for count in (2, 4, 8, 16)},
    "rotated_noisy_3_fields": partial(generate_rotated_one_hot, 3, 0.1),
    **{
        f"sums_of_{terms}_in_{count}k": partial(generate_token_sums, count, terms)
        for count, terms in ((3, 3), (10, 4), (10, 8))
    },
    "two_fields": generate_two_fields,
    "duplicates_in_16_regions": generate_duplicates_in_regions,
    **{f"sphere_{rank}": partial(generate_sphere, rank) for rank in (4, 8, 16)},
    **{f"rank_{rank}_one_region": partial(generate_one_cluster, rank, [1]) for rank in (8, 32)},
    "rank_32_dominant_region": partial(generate_one_cluster, 32, [4, 90, 3, 3]),
    "rank_16_32_regions": partial(generate_one_cluster, 16, [1] * 32),
    "cheap_regions": generate_cheap_regions,
    "cheap_cells": generate_cheap_cells,
    **{f"ulp_{count:g}": partial(generate_ulp_clusters, count) for count in (0.5, 1, 3)},
}
