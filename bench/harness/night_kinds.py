"""Changes of the distribution between two nights, which a stale coreset or stale anchors would miss."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

from harness.arrays import FloatArray
from harness.datasets import Random, Shape, compute_zipf_shares
from harness.field_kinds import draw_directions, draw_noise

SITE_NAMES = [f"region-{index % 2}/site-{index}" for index in range(4)]


def add_sales_peak(sites: list[FloatArray], random: Random) -> list[FloatArray]:
    """Five times the rows, with larger values in a quarter of the columns."""
    factors = np.where(random.random(sites[0].shape[1]) < 0.25, 3, 1)
    return [np.tile(rows, (5, 1)) * factors + draw_noise(random, 5 * len(rows), len(factors)) for rows in sites]


def retrain_embedding(sites: list[FloatArray], random: Random) -> list[FloatArray]:
    rotation = np.linalg.qr(random.standard_normal((sites[0].shape[1],) * 2)).Q
    return [rows @ rotation for rows in sites]


def change_site_units(sites: list[FloatArray], _random: Random) -> list[FloatArray]:
    return [*sites[:-1], 100 * sites[-1]]


def displace_rows(row_count: int, distance: float, sites: list[FloatArray], random: Random) -> list[FloatArray]:
    dimension = sites[-1].shape[1]
    sites[-1][:row_count] = distance * draw_directions(random, 1, dimension) + draw_noise(random, row_count, dimension)
    return sites


NIGHT_CHANGES: dict[str, Callable[[list[FloatArray], Random], list[FloatArray]]] = {
    "none": lambda sites, _: sites,
    "sales_peak": add_sales_peak,
    "retrained_embedding": retrain_embedding,
    "site_units": change_site_units,
    "new_outlier": partial(displace_rows, 1, 3000),
    "new_segment": partial(displace_rows, 200, 20),
}


def write_days(
    input_directory: Path, change: str, day_shape: Shape, unchanged_day_count: int, day_count: int, seed: int
) -> None:
    """Writes REGION/SITE/day=NNN/rows.npy. The days from `unchanged_day_count` on have the same change."""
    random = np.random.default_rng([seed, 0xDA])
    means = 2 * draw_directions(random, day_shape.k, day_shape.dimension)
    for day in range(day_count):
        labels = random.choice(day_shape.k, day_shape.row_count, p=compute_zipf_shares(day_shape.k, 1))
        sites: list[FloatArray] = np.array_split(
            means[labels] + draw_noise(random, len(labels), day_shape.dimension), len(SITE_NAMES)
        )
        if day >= unchanged_day_count:
            sites = NIGHT_CHANGES[change](sites, np.random.default_rng([seed, 0xC4]))
        for name, rows in zip(SITE_NAMES, sites, strict=True):
            (directory := input_directory / name / f"day={day:03}").mkdir(parents=True)
            np.save(directory / "rows.npy", rows.astype(np.float32))
