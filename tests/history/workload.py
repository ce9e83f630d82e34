"""The parameters that all clients of a run share, and the rows that they ingest."""

import json
import zlib
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class Dataset:
    row_count: int  # Over all sites, before appends.
    dimension: int
    k: int


# `tiny` travels exactly. `large` exceeds the reservoir, so its rows are sampled, quantized and calibrated.
DATASETS = {"tiny": Dataset(row_count=400, dimension=6, k=4), "large": Dataset(row_count=100_000, dimension=64, k=20)}


@dataclass(frozen=True)
class Batch:
    """The rows of one ingest. `index` is unique within a site."""

    dataset: str
    site: str
    index: int
    row_count: int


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
        return 3 * self.make_random("centers", dataset).standard_normal(shape)

    def generate_rows(self, batch: Batch) -> NDArray[np.float32]:
        """Each batch has its own cluster frequencies and offset, so a missing or repeated batch changes costs."""
        random = self.make_random("rows", batch.dataset, batch.site, batch.index)
        centers = self.generate_centers(batch.dataset)
        centers += 0.5 * random.standard_normal(centers.shape[1])
        labels = random.choice(len(centers), batch.row_count, p=random.dirichlet(np.full(len(centers), 0.5)))
        noise = random.standard_normal((batch.row_count, centers.shape[1]), dtype=np.float32)
        return np.asarray(centers[labels] + noise, dtype=np.float32)


def write_workload(workload: Workload, path: Path) -> None:
    path.write_text(json.dumps(asdict(workload), indent=2) + "\n")


def read_workload(path: Path) -> Workload:
    return Workload(**json.loads(path.read_text()))
