"""The parameters that all clients of a run share, and the rows that they ingest."""

import json
import zlib
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from itertools import accumulate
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


DATASETS = {
    "tiny": Dataset(row_count=400, dimension=6, k=4),
    "large": Dataset(row_count=100_000, dimension=64, k=20, is_encoded=True),
    "irregular": Dataset(
        row_count=80_000, dimension=96, k=20, epsilons=(0.03, 0.1), is_encoded=True, is_irregular=True
    ),
    "times": Dataset(row_count=150_000, dimension=40, k=20, epsilons=(0.025, 0.1), is_encoded=True, has_times=True),
}
START_TIMES = (1.70e9, 1.73e9)  # Too distant for their clusters to share an origin.
TIME_SPACING = 128  # Between float32 values at START_TIMES.


@dataclass(frozen=True)
class Batch:
    """The rows of one ingest. `index` is unique within a site."""

    dataset: str
    site: str
    index: int
    row_count: int

    @property
    def has_zero_vector(self) -> bool:
        """Whether the first row is zero."""
        return DATASETS[self.dataset].is_irregular and self.index % 8 == 7

    def generate_ids(self) -> NDArray[np.int64] | None:
        if not DATASETS[self.dataset].is_irregular:
            return None
        return (self.index << 32) - np.arange(self.row_count, dtype=np.int64)


def list_row_ids(batches: Sequence[Batch]) -> NDArray[np.int64]:
    """Returns the IDs that a site which holds `batches` exports."""
    batch_ids = [ids for batch in batches if (ids := batch.generate_ids()) is not None]
    return np.concatenate(batch_ids) if batch_ids else np.arange(sum(batch.row_count for batch in batches))


def list_zero_vector_indexes(batches: Sequence[Batch]) -> list[int]:
    offsets = accumulate((batch.row_count for batch in batches), initial=0)
    return [offset for offset, batch in zip(offsets, batches, strict=False) if batch.has_zero_vector]


@dataclass(frozen=True)
class Workload:
    seed: int
    sites: list[str]  # REGION/SITE, in the order of the cluster's configuration.
    datasets: list[str]
    ingest_interval_seconds: float = 3.0
    site_timeout_seconds: int = 60  # Longer than any injected outage.
    clock_tolerance_seconds: float = 0.0  # Bounds the clock offset between hosts that write histories.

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


def write_workload(workload: Workload, path: Path) -> None:
    path.write_text(json.dumps(asdict(workload), indent=2) + "\n")


def read_workload(path: Path) -> Workload:
    return Workload(**json.loads(path.read_text()))
