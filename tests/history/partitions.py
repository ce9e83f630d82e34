"""The daily partitions of the `nights` workload. Any host can derive their rows from the catalog's listing."""

import re
import struct
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from history.api import ApiClient
from history.operations import Json
from history.workload import DAILY_DATASET, DATASETS, MARKER_PREFIX, REVISION_COUNT, Batch, Workload

WINDOW_DAY_COUNT = 4
RETAINED_DAY_COUNT = 7
PURGE_PROBABILITY = 0.1

Catalog = dict[str, dict[Batch, list[str]]]  # By site, each partition and its holders.


def make_partition(workload: Workload, site: str, day: int, revision: int = 0) -> Batch:
    row_count = DATASETS[DAILY_DATASET].row_count // (WINDOW_DAY_COUNT * len(workload.sites))
    return Batch(DAILY_DATASET, site, day * REVISION_COUNT + revision, row_count + revision)


def parse_partition(workload: Workload, site: str, record: Json) -> Batch:
    """The row count gives the revision."""
    day = int(record["name"].removeprefix("day-"))
    return make_partition(workload, site, day, record["row_count"] - make_partition(workload, site, day).row_count)


def select_partitions(batches: Iterable[Batch], parameters: Json) -> tuple[Batch, ...]:
    first, last = parameters["first_partition"], parameters["last_partition"]
    return tuple(batch for batch in batches if first <= batch.partition <= last)


def list_revisions(workload: Workload, batch: Batch) -> list[Batch]:
    """Returns the partition's contents up to `batch`, which a purge of `batch` erases."""
    return [make_partition(workload, batch.site, batch.day, revision) for revision in range(batch.revision + 1)]


def should_purge(workload: Workload, batch: Batch) -> bool:
    """Whether the random client purges `batch` when it replaces or drops it."""
    return workload.make_random("purge", batch.site, batch.index).random() < PURGE_PROBABILITY


def should_register(workload: Workload, holder: str, batch: Batch) -> bool:
    return workload.make_random("register", holder, batch).random() < 0.4


def fetch_site_entries(api: ApiClient) -> dict[str, Json]:
    entries = api.call("GET", f"/v1/datasets/{DAILY_DATASET}/partitions").parse_json().get("sites", [])
    return {entry["site"]: entry for entry in entries}


def fetch_catalog(workload: Workload, api: ApiClient) -> Catalog:
    catalog: Catalog = {site: {} for site in workload.sites}
    for entry in fetch_site_entries(api).values():
        for record in entry["partitions"]:
            catalog[entry["site"]][parse_partition(workload, entry["site"], record)] = record["holders"]
    return catalog


def find_last_complete_day(catalog: Catalog) -> int:
    return min(max((batch.day for batch in batches), default=-1) for batches in catalog.values())


def list_stored_files(store_directory: Path) -> Iterable[Path]:
    return store_directory.rglob("*")


def list_registered_files(store_directory: Path) -> Iterable[Path]:
    """Yields the Parquet files whose paths occur in the header of an object without stored rows."""
    for header in store_directory.rglob("*.header"):
        if header.with_suffix(".rows").exists():
            continue
        yield from (Path(path.decode()) for path in re.findall(rb"/[\w./=-]+\.parquet", header.read_bytes()))


def find_markers(store_directory: Path, list_files: Callable[[Path], Iterable[Path]] = list_stored_files) -> list[int]:
    """Searches every listed file, of any type, for the values of `Workload.make_marker`."""
    pattern = re.compile(re.escape(MARKER_PREFIX) + b"....", re.DOTALL)
    while True:
        with suppress(FileNotFoundError):  # The daemon is collecting.
            contents = (path.read_bytes() for path in list_files(store_directory) if path.is_file())
            return sorted({struct.unpack("<q", match)[0] for content in contents for match in pattern.findall(content)})
