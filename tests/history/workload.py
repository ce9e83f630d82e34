"""The parameters that all clients of a run share, and the rows that they ingest."""

import json
import struct
import zlib
from collections.abc import Sequence
from dataclasses import asdict, dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class Dataset:
    row_count: int  # Over all sites, before appends.
    dimension: int
    k: int
    epsilons: tuple[float, ...] = (0.05, 0.1)
    is_encoded: bool = False  # Its reservoir is modulo-coded and its coreset quantized; otherwise it travels exactly.
    # Has low-rank clusters, outliers, duplicates, zero vectors and a constant column, in Parquet files with IDs.
    is_irregular: bool = False
    # Its first column holds Unix times, a few float32 values per cluster, so the centers need float64.
    has_times: bool = False


DAILY_DATASET = "daily"  # The one with named partitions.
DATASETS = {
    "tiny": Dataset(row_count=400, dimension=6, k=4),
    "large": Dataset(row_count=100_000, dimension=64, k=20, is_encoded=True),
    "irregular": Dataset(
        row_count=80_000, dimension=96, k=20, epsilons=(0.03, 0.1), is_encoded=True, is_irregular=True
    ),
    "times": Dataset(row_count=80_000, dimension=40, k=20, epsilons=(0.025, 0.1), is_encoded=True, has_times=True),
    DAILY_DATASET: Dataset(row_count=84_000, dimension=64, k=24, is_encoded=True),
}
REVISION_COUNT = 8  # Of one daily partition.
REVISED_ROW_COUNT = 200  # A revision replaces this many rows at the partition's end, and adds one.
MARKER_PREFIX = struct.pack("<f", 1.2345678)
START_TIMES = (1.70e9, 1.73e9)  # Too distant for their clusters to share an origin.
TIME_SPACING = 128  # Between float32 values at START_TIMES.


def format_partition_name(day: int) -> str:
    return f"day-{day:04}"


@dataclass(frozen=True)
class Batch:
    """The rows of one ingest. `index` is unique within a site."""

    dataset: str
    site: str
    index: int
    row_count: int

    @property
    def day(self) -> int:
        return self.index // REVISION_COUNT

    @property
    def revision(self) -> int:
        return self.index % REVISION_COUNT

    @property
    def partition(self) -> str:
        return format_partition_name(self.day)

    @property
    def has_zero_vector(self) -> bool:
        """Whether the first row is zero."""
        return DATASETS[self.dataset].is_irregular and self.index % 8 == 7


@dataclass(frozen=True)
class Workload:
    seed: int
    sites: list[str]  # REGION/SITE, in the order of the cluster's configuration.
    datasets: list[str]
    ingest_interval_seconds: float = 3.0
    site_timeout_seconds: int = 60  # Longer than any injected outage.
    clock_tolerance_seconds: float = 0.0  # Bounds the clock offset between hosts that write histories.
    replicas: dict[str, str] = field(default_factory=dict)  # By site, its other holder.

    @property
    def has_nights(self) -> bool:
        return self.datasets == [DAILY_DATASET]

    def list_holders(self, site: str) -> list[str]:
        return [site, self.replicas[site]] if site in self.replicas else [site]

    def list_held_sites(self, holder: str) -> list[str]:
        return [site for site in self.sites if holder in self.list_holders(site)]

    def make_marker(self, batch: Batch) -> int:
        """Identifies a daily partition's revision. It is the last row's ID and the revised rows' first two values."""
        value_bits = 0x3F800000 | self.sites.index(batch.site) << 16 | batch.index  # A float32 between 1 and 2.
        return int.from_bytes(MARKER_PREFIX + struct.pack("<I", value_bits), "little")

    def generate_ids(self, batch: Batch) -> NDArray[np.int64] | None:
        ids = (batch.index << 32) - np.arange(batch.row_count, dtype=np.int64)
        if batch.dataset == DAILY_DATASET:
            return np.append(ids[:-1], self.make_marker(batch))
        return ids if DATASETS[batch.dataset].is_irregular else None

    def list_row_ids(self, batches: Sequence[Batch]) -> NDArray[np.int64]:
        """Returns the IDs that a site which holds `batches` exports."""
        batch_ids = [ids for batch in batches if (ids := self.generate_ids(batch)) is not None]
        return np.concatenate(batch_ids) if batch_ids else np.arange(sum(batch.row_count for batch in batches))

    def make_random(self, *keys: object) -> np.random.Generator:
        return np.random.default_rng([self.seed, *(zlib.crc32(str(key).encode()) for key in keys)])

    def generate_centers(self, dataset: str) -> NDArray[np.float64]:
        shape = (DATASETS[dataset].k, DATASETS[dataset].dimension)
        centers = 3 * self.make_random("centers", dataset).standard_normal(shape)
        if DATASETS[dataset].has_times:
            centers[:, 0] += np.resize(START_TIMES, len(centers)) + 3 * TIME_SPACING * np.arange(len(centers))
        return centers

    def generate_rows(self, batch: Batch) -> NDArray[np.float32]:
        """Each batch has its own cluster frequencies and offset, so a missing or repeated batch changes costs."""
        if batch.dataset == DAILY_DATASET:
            return self._generate_partition(batch)
        random = self.make_random("rows", batch.dataset, batch.site, batch.index)
        centers = self.generate_centers(batch.dataset)
        centers += 0.5 * random.standard_normal(centers.shape[1])
        labels = random.choice(len(centers), batch.row_count, p=random.dirichlet(np.full(len(centers), 0.5)))
        noise = random.standard_normal((batch.row_count, centers.shape[1]), dtype=np.float32)
        if DATASETS[batch.dataset].has_times:
            noise[:, 0] *= TIME_SPACING
        if not DATASETS[batch.dataset].is_irregular:
            return np.asarray(centers[labels] + noise, dtype=np.float32)
        noise[labels % 2 == 0, 8:] = 0
        noise[random.random(batch.row_count) < 1e-4] *= 40
        rows = np.asarray(centers[labels] + noise, dtype=np.float32)
        is_duplicate = random.random(batch.row_count) < 0.1
        rows[is_duplicate] = self.generate_centers(batch.dataset)[labels[is_duplicate] % 5]
        rows[:, -1] = 0
        rows[: int(batch.has_zero_vector)] = 0
        return rows

    def _generate_partition(self, batch: Batch) -> NDArray[np.float32]:
        """Every third day replaces three of the 18 clusters. One revision in 20 has an outlier that needs a center."""
        centers = np.roll(self.generate_centers(batch.dataset), batch.day // 3 * 3, axis=0)[:18]

        def draw_rows(random: np.random.Generator, row_count: int) -> NDArray[np.float32]:
            labels = random.choice(len(centers), row_count, p=random.dirichlet(np.full(len(centers), 0.5)))
            return np.asarray(centers[labels] + random.standard_normal((row_count, centers.shape[1])), np.float32)

        random = self.make_random("revision", batch.site, batch.index)
        revised_rows = draw_rows(random, REVISED_ROW_COUNT + batch.revision)
        revised_rows[-1] *= 30 if random.random() < 0.05 else 1
        revised_rows.view(np.int64)[:, 0] = self.make_marker(batch)
        kept_rows = draw_rows(self.make_random("day", batch.site, batch.day), batch.row_count - len(revised_rows))
        return np.concatenate([kept_rows, revised_rows])


def write_workload(workload: Workload, path: Path) -> None:
    path.write_text(json.dumps(asdict(workload), indent=2) + "\n")


def read_workload(path: Path) -> Workload:
    return Workload(**json.loads(path.read_text()))
