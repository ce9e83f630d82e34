"""The files and rows of each night of a chain."""

from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from harness.arrays import FloatArray
from harness.chain_kinds import ChainKind, Day, Population
from harness.datasets import divide_rows
from harness.windows import SitePartitions

SITE_SHARES = {"a/0": 0.35, "a/1": 0.2, "b/2": 0.15, "b/3": 0.1, "c/4": 0.15, "d/5": 0.05}
UPSERTED_SITE, LATE_SITE, EXCLUDED_SITE = "a/1", "c/4", "b/3"
FIRST_PARTITION_NUMBER = 1000  # Of day 0.


@dataclass
class ChainWindows:
    """Writes INPUT/revision-N/REGION/SITE/day=NNNN/rows.npy as the nights need them. Night N ends with day N."""

    kind: ChainKind
    population: Population
    day_row_count: int
    window_day_count: int
    input_directory: Path
    _day_paths: dict[tuple[int, int], dict[str, Path]] = field(default_factory=dict)

    def _draw_day(self, number: int, row_count: int, stream: int) -> FloatArray:
        phase = min(1, max(0, number / self.window_day_count if self.kind.is_slow else number))
        random = np.random.default_rng([self.population.seed, FIRST_PARTITION_NUMBER + number, stream])
        return self.kind.draw_day(self.population, Day(number, phase, row_count, random)).astype(np.float32)

    def _write_day(self, number: int, revision: int) -> dict[str, Path]:
        if (number, revision) in self._day_paths:
            return self._day_paths[number, revision]
        rows = self._draw_day(number, self.day_row_count, 0)
        if revision > 0:
            rows[::10] = self._draw_day(number, self.day_row_count, revision)[::10]
        # Regions differ in their topics too: the first half of the rows is ordered by a column.
        first_half = rows[: len(rows) // 2]
        first_half[:] = first_half[np.argsort(first_half[:, 1], kind="stable")]
        ends = np.cumsum(divide_rows(len(rows), np.array(list(SITE_SHARES.values()))))
        paths = self._day_paths[number, revision] = {}
        for site, site_rows in zip(SITE_SHARES, np.split(rows, ends[:-1]), strict=True):
            paths[site] = self.input_directory / f"revision-{revision}/{site}/day={FIRST_PARTITION_NUMBER + number:04}"
            paths[site].mkdir(parents=True)
            np.save(paths[site] / "rows.npy", site_rows)
        return paths

    def _list_days(self, night: int) -> range:
        return range(night - self.window_day_count + 1, night + 1)

    def write_night(self, night: int) -> SitePartitions:
        partitions: SitePartitions = {site: [] for site in SITE_SHARES}
        for day in self._list_days(night):
            for site, paths in partitions.items():
                is_revised = self.kind.has_revisions and site == UPSERTED_SITE and day % 3 == 0 and night >= day + 2
                is_late = self.kind.has_revisions and site == LATE_SITE and day % 5 == 0 and night < day + 3
                if not is_late:
                    paths.append(self._write_day(day, int(is_revised))[site])
        return partitions

    def get_excluded_site(self, night: int) -> str | None:
        return EXCLUDED_SITE if self.kind.has_revisions and night % 10 in (5, 6) else None

    def draw_other_rows(self, night: int, row_count: int) -> FloatArray:
        """Returns about `row_count` rows of the night's distribution that no job has seen."""
        return np.concatenate(
            [self._draw_day(day, row_count // self.window_day_count, 2) for day in self._list_days(night)]
        )
