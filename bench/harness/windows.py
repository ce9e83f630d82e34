"""Sliding windows of daily partitions: generating and ingesting them. Needs only the standard library."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from harness.commands import run_command

WINDOW_DAY_COUNT = 28
UPSERT_SHARE = 0.1
SitePartitions = dict[str, list[Path]]  # The KEY=VALUE directories of each REGION/SITE.


@dataclass(frozen=True)
class Window:
    first_day: int = 0
    revision: int = 0  # Above 0, every file is rewritten, and UPSERT_SHARE of the rows differ from revision 0.

    def get_generate_options(self) -> dict[str, Any]:
        return {"first_day": self.first_day, "revision": self.revision, "changed_share": UPSERT_SHARE}


def list_partitions(input_directory: Path) -> SitePartitions:
    sites = sorted(input_directory.glob("*/*/"))
    return {str(site.relative_to(input_directory)): sorted(site.glob("*=*/")) for site in sites}


def generate_window(directory: Path, window: Window, generate_options: dict[str, Any]) -> SitePartitions:
    """Adds the partitions of `window` that `directory` lacks, and makes its dataset.json describe `window`."""
    directory.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=directory) as staging_directory:
        options = generate_options | window.get_generate_options()
        run_command("generate", on_read=True, days=WINDOW_DAY_COUNT, output_directory=staging_directory, **options)
        Path(staging_directory, "dataset.json").replace(directory / "dataset.json")
        partitions = {}
        for site, staged_paths in list_partitions(Path(staging_directory)).items():
            site_directory = directory / f"revision-{window.revision}" / site
            site_directory.mkdir(parents=True, exist_ok=True)
            partitions[site] = [site_directory / path.name for path in staged_paths]
            for staged_path, path in zip(staged_paths, partitions[site], strict=True):
                if not path.exists():
                    staged_path.rename(path)
    return partitions


def ingest_window(config_path: Path, partitions: SitePartitions, sites_per_core: int = 1) -> float:
    """Gives each site exactly these partitions, and returns the seconds. A site reads only new and changed ones."""

    def ingest_site(site: str) -> None:
        run_command("ingest", *partitions[site], config=config_path, site=site, register=True, replace=True)

    start_time = time.monotonic()
    with ThreadPoolExecutor(sites_per_core * len(os.sched_getaffinity(0))) as executor:
        list(executor.map(ingest_site, partitions))
    return time.monotonic() - start_time
