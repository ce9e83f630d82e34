"""Seeded generators of the kinds of data that are hard for sampling, quantization or float32 arithmetic."""

import argparse
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from harness.application_kinds import APPLICATION_KINDS
from harness.arrays import FloatArray, compute_squared_norms
from harness.datasets import (
    Dataset,
    Random,
    Shape,
    compute_zipf_shares,
    divide_rows,
    load_fashion_mnist,
    load_image_patches,
    split_unevenly,
)
from harness.field_kinds import FIELD_KINDS
from harness.product import read_input, run_command
from harness.sampling_kinds import SAMPLING_KINDS
from harness.structured_kinds import STRUCTURED_KINDS

DATA_KINDS: dict[str, Callable[[Shape, Random], Dataset]] = STRUCTURED_KINDS | APPLICATION_KINDS
# These need their Dataset's attack_starts and job_options.
TARGETED_KINDS = FIELD_KINDS | SAMPLING_KINDS
# These have at most k distinct rows.
ZERO_COST_KINDS = ("fewer_distinct_rows_than_k", "one_distinct_row")


def _register_kind(generator: Callable[[Shape, Random], Dataset]) -> Callable[[Shape, Random], Dataset]:
    DATA_KINDS[generator.__name__.removeprefix("generate_")] = generator
    return generator


def generate_dataset(kind: str, shape: Shape, seed: int) -> Dataset:
    return (DATA_KINDS | TARGETED_KINDS)[kind](shape, np.random.default_rng([seed, 0xDA]))


def _draw_clusters(shape: Shape, random: Random, cluster_count: int, separation: float) -> FloatArray:
    """Unit-variance clusters with Zipf sizes. The second half of the rows is ordered by cluster, so sites differ."""
    labels = random.choice(cluster_count, shape.row_count, p=compute_zipf_shares(cluster_count, 1.0))
    labels[shape.row_count // 2 :].sort()
    points = random.standard_normal((shape.row_count, shape.dimension), np.float32)
    points += (separation * random.standard_normal((cluster_count, shape.dimension), np.float32))[labels]
    return points


def _draw_mixture(shape: Shape, random: Random) -> FloatArray:
    return _draw_clusters(shape, random, max(1, shape.k * 4 // 5), 2.0)


def _draw_mixture_with_outliers(shape: Shape, random: Random) -> tuple[FloatArray, int]:
    """Returns the rows and the outlier count. The outliers come last and hold 40% of the planted cost."""
    points = _draw_mixture(shape, random)
    outlier_count = max(10 * shape.k, shape.row_count // 1000)
    outliers = random.standard_normal((outlier_count, shape.dimension))
    inlier_cost = (shape.row_count - outlier_count) * shape.dimension
    points[-outlier_count:] += outliers * np.sqrt(inlier_cost * 40 / 60 / compute_squared_norms(outliers).sum())
    return points, outlier_count


def _divide_equally(row_count: int, site_count: int) -> list[int]:
    return divide_rows(row_count, np.ones(site_count))


@_register_kind
def generate_mixture(shape: Shape, random: Random) -> Dataset:
    return split_unevenly(_draw_mixture(shape, random), shape.k)


@_register_kind
def generate_overlapping_clusters(shape: Shape, random: Random) -> Dataset:
    """4k clusters with a power-law spectrum and log-normal row norms."""
    points = _draw_clusters(shape, random, 4 * shape.k, 1.0)
    points *= np.exp(0.3 * random.standard_normal((shape.row_count, 1), np.float32))
    points *= np.arange(1, shape.dimension + 1) ** -0.5
    return split_unevenly(points, shape.k)


@_register_kind
def generate_more_clusters_than_k(shape: Shape, random: Random) -> Dataset:
    """Every solution merges distant clusters, so the cost depends on each cluster's weight."""
    return split_unevenly(_draw_clusters(shape, random, 5 * shape.k, 30.0), shape.k)


@_register_kind
def generate_outlier_site(shape: Shape, random: Random) -> Dataset:
    return split_unevenly(_draw_mixture_with_outliers(shape, random)[0], shape.k)


@_register_kind
def generate_few_far_rows(shape: Shape, random: Random) -> Dataset:
    """Each of up to five rows costs far more than all others together unless it gets a center."""
    points = _draw_mixture(shape, random)
    far_indexes = random.choice(shape.row_count, min(5, max(1, shape.k // 3)), replace=False)
    points[far_indexes] = 30 * np.sqrt(shape.row_count) * random.standard_normal((len(far_indexes), shape.dimension))
    return split_unevenly(points, shape.k)


@_register_kind
def generate_sparse_counts(shape: Shape, random: Random) -> Dataset:
    """Poisson counts with Zipf column rates per topic and Pareto row totals."""
    rates = np.array([random.permutation(compute_zipf_shares(shape.dimension, 1.2)) for _ in range(shape.k)])
    totals = 3 * (1 + random.pareto(1.5, (shape.row_count, 1)))
    counts = random.poisson(rates[random.integers(shape.k, size=shape.row_count)] * totals)
    return split_unevenly(counts.astype(np.float32), shape.k)


@_register_kind
def generate_unclustered(shape: Shape, random: Random) -> Dataset:
    return split_unevenly(random.standard_normal((shape.row_count, shape.dimension), np.float32), shape.k)


@_register_kind
def generate_heavy_tails(shape: Shape, random: Random) -> Dataset:
    """Unclustered, with Student-t row norms."""
    points = random.standard_normal((shape.row_count, shape.dimension), np.float32)
    return split_unevenly(points * random.standard_t(2.5, (shape.row_count, 1)), shape.k)


@_register_kind
def generate_tight_clusters(shape: Shape, random: Random) -> Dataset:
    return split_unevenly(_draw_clusters(shape, random, shape.k, 1000.0) / 1000, shape.k)


@_register_kind
def generate_unequal_radii(shape: Shape, random: Random) -> Dataset:
    """Separated clusters whose radii span four orders of magnitude, unrelated to their sizes."""
    labels = random.choice(shape.k, shape.row_count, p=compute_zipf_shares(shape.k, 1.5))
    radii = random.permutation(np.geomspace(1e-4, 1, shape.k))
    points = random.standard_normal((shape.row_count, shape.dimension), np.float32) * radii[labels, None]
    return split_unevenly(points + 3 * random.standard_normal((shape.k, shape.dimension))[labels], shape.k)


@_register_kind
def generate_duplicates(shape: Shape, random: Random) -> Dataset:
    """80% of the rows are copies of 3k rows, with Zipf multiplicities."""
    points = _draw_mixture(shape, random)
    copy_indexes = np.flatnonzero(random.random(shape.row_count) < 0.8)
    points[copy_indexes] = points[random.choice(3 * shape.k, len(copy_indexes), p=compute_zipf_shares(3 * shape.k, 1))]
    return split_unevenly(points, shape.k)


@_register_kind
def generate_fewer_distinct_rows_than_k(shape: Shape, random: Random) -> Dataset:
    """k - 2 distinct rows. One occurs once and differs from the commonest by one unit in the last place."""
    rows = 100 * random.standard_normal((shape.k - 3, shape.dimension), np.float32)
    points = rows[random.choice(len(rows), shape.row_count, p=compute_zipf_shares(len(rows), 2.0))]
    index = random.integers(shape.row_count)
    points[index] = rows[0]
    points[index, -1] = np.nextafter(rows[0, -1], np.float32(np.inf))
    return split_unevenly(points, shape.k)


@_register_kind
def generate_one_distinct_row(shape: Shape, random: Random) -> Dataset:
    return split_unevenly(np.tile(random.standard_normal(shape.dimension), (shape.row_count, 1)), shape.k)


@_register_kind
def generate_tiny_sites(shape: Shape, random: Random) -> Dataset:
    """Sites with 0, 1 and k - 1 rows. The rows of the last two are far from all others."""
    points = _draw_mixture(shape, random)
    points[-shape.k :] += np.sqrt(shape.row_count / shape.k) * random.standard_normal((shape.k, shape.dimension))
    sizes = _divide_equally(shape.row_count - shape.k, 3)
    return Dataset(points, [[0, sizes[0]], [sizes[1], 0], [sizes[2], 1, shape.k - 1]], shape.k)


@_register_kind
def generate_dominant_site(shape: Shape, random: Random) -> Dataset:
    return Dataset(_draw_mixture(shape, random), [[20, 20], [shape.row_count - 100, 20], [20, 20]], shape.k)


@_register_kind
def generate_empty_region(shape: Shape, random: Random) -> Dataset:
    site_sizes = [_divide_equally(size, 2) for size in _divide_equally(shape.row_count, 2)]
    site_sizes.insert(random.integers(3), [0, 0])
    return Dataset(_draw_mixture(shape, random), site_sizes, shape.k)


@_register_kind
def generate_one_region(shape: Shape, random: Random) -> Dataset:
    return split_unevenly(_draw_mixture(shape, random), shape.k, region_count=1)


@_register_kind
def generate_outlier_region(shape: Shape, random: Random) -> Dataset:
    """The last region holds the outliers and as many ordinary rows."""
    points, outlier_count = _draw_mixture_with_outliers(shape, random)
    dataset = split_unevenly(points[: -2 * outlier_count], shape.k, site_count=6, region_count=3)
    return replace(dataset, points=points, site_sizes=[*dataset.site_sizes, [outlier_count, outlier_count]])


@_register_kind
def generate_dominant_region(shape: Shape, random: Random) -> Dataset:
    region_sizes = divide_rows(shape.row_count, np.array([4.0, 90, 3, 3]))
    return Dataset(_draw_mixture(shape, random), [_divide_equally(size, 2) for size in region_sizes], shape.k)


@_register_kind
def generate_distant_tight_clusters(shape: Shape, random: Random) -> Dataset:
    """Coordinates near 1e6, clusters 1e5 apart, and a standard deviation of 16 units in the last place."""
    return split_unevenly(_draw_clusters(shape, random, max(1, shape.k * 4 // 5), 1e5) + 1e6, shape.k)


@_register_kind
def generate_timestamp_column(shape: Shape, random: Random) -> Dataset:
    """The first column holds Unix times that increase over one day."""
    points = _draw_mixture(shape, random)
    points[:, 0] = 1.7e9 + np.sort(random.uniform(0, 86_400, shape.row_count))
    return split_unevenly(points, shape.k)


@_register_kind
def generate_date_column(shape: Shape, random: Random) -> Dataset:
    """The first column holds one of three Unix times in milliseconds, so the small columns determine the cost."""
    points = _draw_mixture(replace(shape, k=max(1, shape.k // 3)), random)
    points[:, 0] = 1.7e12 + 86_400_000 * random.integers(3, size=shape.row_count)
    return split_unevenly(points, shape.k)


@_register_kind
def generate_overflowing_squares(shape: Shape, random: Random) -> Dataset:
    return split_unevenly(_draw_mixture(shape, random) * 1e36, shape.k)


@_register_kind
def generate_underflowing_squares(shape: Shape, random: Random) -> Dataset:
    return split_unevenly(_draw_mixture(shape, random) * 1e-32, shape.k)


@_register_kind
def generate_fashion_mnist(shape: Shape, _random: Random) -> Dataset:
    """Always 70,000 x 784, on 40 sites."""
    return split_unevenly(load_fashion_mnist(), shape.k, site_count=40)


@_register_kind
def generate_image_patches(shape: Shape, random: Random) -> Dataset:
    """The dimension is rounded to a square."""
    return split_unevenly(load_image_patches(shape.row_count, random, round(shape.dimension**0.5)), shape.k)


@_register_kind
def generate_nightly(shape: Shape, random: Random) -> Dataset:
    """The output of `coreset generate` on 16 sites."""
    with TemporaryDirectory() as directory:
        options = {"rows": shape.row_count, "dimension": shape.dimension, "k": shape.k, "seed": random.integers(2**31)}
        run_command("generate", sites=16, output_directory=directory, environment=None, **options)
        site_sizes = [
            [len(np.load(path, mmap_mode="r")) for path in sorted(region.glob("*/rows.npy"))]
            for region in sorted(Path(directory).glob("*/"))
        ]
        return Dataset(read_input(Path(directory)), site_sizes, shape.k)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/generate", description="Writes test data as input for `coreset run`.")
    parser.add_argument("kind", choices=DATA_KINDS | TARGETED_KINDS)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--row-count", type=int, default=Shape.row_count)
    parser.add_argument("--dimension", type=int, default=Shape.dimension)
    parser.add_argument("--k", type=int, default=Shape.k)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    shape = Shape(arguments.row_count, arguments.dimension, arguments.k)
    generate_dataset(arguments.kind, shape, arguments.seed).write_sites(arguments.output_directory)


if __name__ == "__main__":
    main()
