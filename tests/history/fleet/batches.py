"""The rows of the `fleet` workload. A batch is what one command ingests at one site."""

import struct
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from history.operations import Json
from history.workload import MARKER_PREFIX

SITES = tuple(f"region-{region}/site-{site}" for region in range(3) for site in range(3))
COPY_COUNT = 2
CENTER_COUNT = 4
DIMENSION = 48
BASE_ROW_COUNT = 300
DATASET_OFFSET = 0x38  # A marker's top byte is a float32's exponent, which this keeps near 0.

Contents = dict[str, list[int]]  # By `make_partition_key`, the serial numbers of the partition and of its appends.


def get_region(site: str) -> str:
    return site.partition("/")[0]


def format_day(day: int) -> str:
    return f"day-{day}"


def make_partition_key(site: str, day: int) -> str:
    return f"{site} {day}"


def parse_partition_key(key: str) -> tuple[str, int]:
    site, day = key.split()
    return site, int(day)


@dataclass(frozen=True)
class Batch:
    dataset: str  # A number.
    site: str
    serial_number: int  # Counts the dataset's commands, also across its deletions.

    @classmethod
    def from_marker(cls, marker: int) -> Self:
        return cls(str((marker >> 56) - DATASET_OFFSET), SITES[marker >> 48 & 0xFF], marker >> 32 & 0xFFFF)

    @property
    def marker(self) -> int:
        """The first row's last two values, which `find_markers` finds in files, and its ID. The other IDs follow."""
        suffix = struct.pack("<HBB", self.serial_number, SITES.index(self.site), DATASET_OFFSET + int(self.dataset))
        return int.from_bytes(MARKER_PREFIX + suffix, "little")

    @property
    def row_count(self) -> int:
        """Identifies the batch in listings and reports."""
        return BASE_ROW_COUNT + self.serial_number

    def make_rows(self) -> NDArray[np.float32]:
        random = np.random.default_rng(self.marker)
        centers = 3 * np.eye(CENTER_COUNT, DIMENSION, dtype=np.float32) * np.float32(np.sqrt(DIMENSION))
        noise = random.standard_normal((self.row_count, DIMENSION), dtype=np.float32)
        rows = centers[random.integers(CENTER_COUNT, size=self.row_count)] + noise
        rows.view(np.int64)[0, -1] = self.marker
        return rows

    def write_file(self, directory: Path) -> None:
        directory.mkdir(parents=True)
        vectors = pa.FixedSizeListArray.from_arrays(self.make_rows().ravel(), DIMENSION)
        table = pa.table({"id": self.marker + np.arange(self.row_count), "vector": vectors})
        pq.write_table(table, directory / "part.parquet", compression="none", use_dictionary=False)


def parse_partition(site: str, partition: Json) -> tuple[str, int]:
    """Returns the partition key and the serial number of a record in a listing or a report."""
    day = int(partition["name"].removeprefix("+").removeprefix("day-").partition("+")[0])
    return make_partition_key(site, day), partition["row_count"] - BASE_ROW_COUNT


def parse_contents(site_records: Iterable[Json]) -> Contents:
    contents: Contents = {}
    for record in site_records:
        for partition in record["partitions"]:
            key, serial_number = parse_partition(record["site"], partition)
            contents[key] = sorted([*contents.get(key, ()), serial_number])
    return contents


def list_batches(dataset: str, contents: Contents) -> list[Batch]:
    return [
        Batch(dataset, parse_partition_key(key)[0], number) for key, numbers in contents.items() for number in numbers
    ]
