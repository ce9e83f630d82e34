"""The client that slides the window of daily partitions on one node, for its own site and its replicas."""

import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import asdict
from functools import partial
from pathlib import Path

from history.api import ApiClient, wait_until
from history.ingest_client import write_batch
from history.operations import HistoryWriter, Json, read_operations
from history.partitions import (
    RETAINED_DAY_COUNT,
    WINDOW_DAY_COUNT,
    fetch_catalog,
    fetch_site_entries,
    find_last_complete_day,
    find_markers,
    make_partition,
    should_purge,
    should_register,
)
from history.programs import try_command
from history.site_audit import find_store_directory
from history.workload import DAILY_DATASET, REVISION_COUNT, Batch, Workload

UPSERT_PROBABILITY = 0.4


class PartitionClient:
    """Runs on the node `site`. A client that was killed continues from its history file. Not thread-safe.

    One command at a time changes a site, so the history orders its versions. Clients that share `site_locks` change a
    site at any of its holders. Without them, only the site's own node does, and only partitions that the replica has.
    """

    def __init__(
        self,
        workload: Workload,
        config_path: Path,
        site: str,
        history: HistoryWriter,
        site_locks: Mapping[str, "threading.RLock"] | None = None,
    ) -> None:
        self.workload = workload
        self.site = site
        self.history = history
        self._config_path = config_path
        self._api = ApiClient(config_path)
        self._held_sites = workload.list_held_sites(site)
        self._shares_locks = site_locks is not None
        self._site_locks = site_locks or {name: threading.RLock() for name in self._held_sites}
        changes = [operation for operation in read_operations([history.path]) if operation.kind == "change"]
        self._random = workload.make_random("partitions", site, len(changes))
        if changes and changes[-1].result.get("exit_status") != 0:
            arguments = changes[-1].arguments
            self.change_partition(Batch(**arguments["batch"]), arguments["is_drop"], arguments["is_purge"])

    def load_datasets(self) -> None:
        stored_days = [batch.day for batch in fetch_catalog(self.workload, self._api)[self.site]]
        for day in range(1 + max(stored_days, default=-1), WINDOW_DAY_COUNT):
            self.change_partition(make_partition(self.workload, self.site, day))

    def run(self, should_stop: Callable[[], bool], inject_fault: Callable[[], None] = lambda: None) -> None:
        """Calls `inject_fault` between commands."""
        while not should_stop():
            time.sleep(self._random.uniform(0, 2 * self.workload.ingest_interval_seconds))
            for site in self._held_sites:
                with self._site_locks[site]:
                    if site == self.site or (self._shares_locks and self._random.random() < 0.4):
                        self._make_random_changes(site)
                    if self._random.random() < 0.8:  # Otherwise this holder stays stale.
                        self._copy_site(site)
            inject_fault()

    def change_partition(self, batch: Batch, is_drop: bool = False, is_purge: bool = False) -> None:
        """Ingests or drops `batch`, and retries until that is acknowledged."""
        # Rows under a purged name need `--if-version`.
        version = fetch_site_entries(self._api).get(batch.site, {}).get("version", 0)
        attempt_change = partial(self._attempt_command, "change", batch, is_drop, is_purge, if_version=version)
        if self._random.random() < 0.3:
            attempt_change(kill_after_seconds=self._random.uniform(0.01, 0.2))
        wait_until(attempt_change, f"the change of {batch}")

    def copy_partitions(self) -> None:
        for site in self._held_sites:
            with self._site_locks[site]:
                self._copy_site(site)

    def add_rows(self) -> None:
        with self._site_locks[self.site]:
            self._make_random_changes(self.site)

    def _make_random_changes(self, site: str) -> None:
        catalog = fetch_catalog(self.workload, self._api)
        last_day = find_last_complete_day(catalog)
        required_holders = set() if self._shares_locks else set(self.workload.list_holders(site))
        batches = [batch for batch, holders in catalog[site].items() if required_holders <= set(holders)]
        if all(batch.day <= last_day for batch in catalog[site]):
            self.change_partition(make_partition(self.workload, site, last_day + 1))
        elif batches and (batch := batches[0]).day <= last_day - RETAINED_DAY_COUNT:
            self.change_partition(batch, is_drop=True, is_purge=should_purge(self.workload, batch))
        elif batches and self._random.random() < UPSERT_PROBABILITY:
            batch = batches[self._random.integers(len(batches))]
            if batch.revision + 1 < REVISION_COUNT:
                successor = make_partition(self.workload, site, batch.day, batch.revision + 1)
                self.change_partition(successor, is_purge=should_purge(self.workload, batch))

    def _copy_site(self, site: str) -> None:
        def copy_next_partition() -> bool:
            partitions = fetch_catalog(self.workload, self._api)[site]
            missing = [batch for batch, holders in partitions.items() if self.site not in holders]
            if missing:
                should_kill = self._shares_locks and self._random.random() < 0.2
                seconds = self._random.uniform(0.01, 0.2) if should_kill else None
                self._attempt_command("copy", missing[0], kill_after_seconds=seconds)
            return not missing

        wait_until(copy_next_partition, f"the copy of site={site} at holder={self.site}")

    def _attempt_command(
        self,
        kind: str,
        batch: Batch,
        is_drop: bool = False,
        is_purge: bool = False,
        kill_after_seconds: float | None = None,
        if_version: int | None = None,
    ) -> bool:
        arguments: list[object] = ["drop-partition", batch.partition]
        if not is_drop:
            input_directory = self.history.path.with_suffix(".input") / batch.site
            input_directory.mkdir(parents=True, exist_ok=True)
            arguments = ["ingest", *write_batch(self.workload, batch, input_directory), "--partition", batch.partition]
            arguments += ["--register"] if should_register(self.workload, self.site, batch) else []
        arguments += [] if if_version is None else ["--if-version", if_version]
        arguments += ["--purge"] if is_purge else []
        with self.history.record_operation(
            kind, batch=asdict(batch), holder=self.site, is_drop=is_drop, is_purge=is_purge
        ) as result:
            result |= self._run_command(batch.site, *arguments, kill_after_seconds=kill_after_seconds)
        if is_purge and result["exit_status"] == 0:
            with self.history.record_operation("search", holder=self.site, sites=[batch.site]) as search:
                search["markers"] = find_markers(find_store_directory(self._config_path, self.site))
        return bool(result["exit_status"] == 0)

    def _run_command(self, site: str, *arguments: object, kill_after_seconds: float | None = None) -> Json:
        options = ["--config", self._config_path, "--site", self.site, "--dataset", DAILY_DATASET, "--json"]
        options += [] if site == self.site else ["--replica-of", site]
        return try_command(*arguments, *options, kill_after_seconds=kill_after_seconds)
