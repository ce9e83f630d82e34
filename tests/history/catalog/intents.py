"""The commands that users decide on, and the files that they ingest."""

import shutil
import struct
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from history.operations import Json
from history.workload import MARKER_PREFIX

# By site, its holders. The first region is the coordinator's.
HOLDERS = {
    "region-1/site-1": ("region-1/site-1", "region-1/site-2", "region-1/site-3"),
    "region-2/site-4": ("region-2/site-4",),
}
SITES = list(HOLDERS)
NODES = ["region-0/site-0", *(holder for holders in HOLDERS.values() for holder in holders), "region-3/site-5"]
NAMES = ("a", "b", "c")
UNNAMED = "+"
FIRST_UNNAMED = "+00000001"
# A content is an index below CONTENT_COUNT. It fixes the rows, their count, and the only name under which they occur.
CONTENT_COUNT = 32
MIN_ROW_COUNT = 5
REFUSAL_STATUSES = (2, 7, 8)  # A command with one of these exit statuses has changed no partition.
FLOAT_ONE_BITS = 0x3F800000


def list_contents(name: str) -> range:
    return range((*NAMES, UNNAMED).index(name), CONTENT_COUNT, len(NAMES) + 1)


def get_name(content: int) -> str:
    return (*NAMES, UNNAMED)[content % (len(NAMES) + 1)]


def get_row_count(content: int) -> int:
    return MIN_ROW_COUNT + content


def parse_partitions(records: list[Json]) -> dict[str, int]:
    """Returns the contents by name of the `partitions` of a listing or a report."""
    return {record["name"]: record["row_count"] - MIN_ROW_COUNT for record in records}


def make_marker(dataset: str, site: str, content: int) -> int:
    """Returns the eight bytes that are the first two values of each of the content's rows, and its first ID."""
    index = (int(dataset) * len(SITES) + SITES.index(site)) * CONTENT_COUNT + content
    return int.from_bytes(MARKER_PREFIX + struct.pack("<I", FLOAT_ONE_BITS | index), "little")


def select_contents(markers: list[int], dataset: str, site: str) -> set[int]:
    return {content for content in range(CONTENT_COUNT) if make_marker(dataset, site, content) in markers}


@dataclass(frozen=True)
class Intent:
    """One decision of a user. Every retry of it has the same arguments."""

    action: str  # `ingest`, `drop`, `retire` or `return`.
    dataset: str  # A decimal number.
    site: str
    contents: tuple[int, ...] = ()
    dropped_names: tuple[str, ...] = ()
    is_replace: bool = False
    is_purge: bool = False
    key: str | None = None
    if_version: int | None = None

    @classmethod
    def from_json(cls, record: Json) -> Self:
        return cls(**record | {key: tuple(record[key]) for key in ("contents", "dropped_names")})

    @property
    def fingerprint(self) -> tuple[object, ...]:
        return (self.action, self.contents, self.dropped_names, self.is_replace, self.is_purge)

    @property
    def is_append(self) -> bool:
        return not self.is_replace and [*map(get_name, self.contents)] == [UNNAMED]

    def covers_name(self, name: str) -> bool:
        return (
            self.is_replace or self.action == "retire" or name in (*self.dropped_names, *map(get_name, self.contents))
        )

    def is_repetition_of(self, other: Self) -> bool:
        if self.action not in ("ingest", "drop"):
            return False
        return self.fingerprint == other.fingerprint and self.key in (None, other.key)


def write_content(dataset: str, site: str, content: int, input_directory: Path) -> Path:
    marker, row_count = make_marker(dataset, site, content), get_row_count(content)
    path = input_directory / f"{marker:x}.parquet"
    rows = np.random.default_rng(marker).standard_normal((row_count, 4), dtype=np.float32)
    rows.view(np.int64)[:, 0] = marker
    table = {"id": marker + np.arange(row_count), "vector": pa.FixedSizeListArray.from_arrays(rows.ravel(), 4)}
    pq.write_table(pa.table(table), path)
    return path


def build_arguments(intent: Intent, holder: str, input_directory: Path) -> list[object]:
    """Writes the input files into `input_directory`, and returns the arguments of `coreset` without `--config`."""
    options: list[object] = ["--dataset", intent.dataset, "--json", *(["--purge"] if intent.is_purge else [])]
    options += ["--key", intent.key] if intent.key else []
    if intent.action in ("retire", "return"):
        return ["site-retire", "--site", intent.site, *options, *(["--undo"] if intent.action == "return" else [])]
    options += ["--site", holder, *([] if holder == intent.site else ["--replica-of", intent.site])]
    options += [] if intent.if_version is None else ["--if-version", intent.if_version]
    if intent.action == "drop":
        return ["drop-partition", *options, *intent.dropped_names]
    options += ["--id-column", "id", *(["--replace"] if intent.is_replace else [])]
    paths = [write_content(intent.dataset, intent.site, content, input_directory) for content in intent.contents]
    if len(paths) == 1:
        name = get_name(intent.contents[0])
        return ["ingest", paths[0], *options, *([] if name == UNNAMED else ["--partition", name])]
    root_directory = input_directory / "days"
    for content, path in zip(intent.contents, paths, strict=True):
        (directory := root_directory / f"day={get_name(content)}").mkdir(parents=True)
        shutil.move(path, directory)
    return ["ingest", root_directory, *options]
