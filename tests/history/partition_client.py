"""The client that slides the window of daily partitions on one node, for its own site and its replicas."""

import threading
import time
import uuid
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import asdict
from pathlib import Path

from history.api import ApiClient, wait_until
from history.ingest_client import write_batch
from history.operations import HistoryWriter, Json, read_operations
from history.partitions import (
    RETAINED_DAY_COUNT,
    WINDOW_DAY_COUNT,
    fetch_catalog,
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
        if self._random.random() < 0.3:
            self._attempt_command("change", batch, is_drop, is_purge, self._random.uniform(0.01, 0.2))
        wait_until(lambda: self._attempt_command("change", batch, is_drop, is_purge), f"the change of {batch}")

    def copy_partitions(self) -> None:
        for site in self._held_sites:
            with self._site_locks[site]:
                self._copy_site(site)

    @contextmanager
    def prepare_acceptance(self) -> Iterator[bool]:
        """Yields whether other holders have all of this node's partitions, and keeps that true."""
        with ExitStack() as stack:
            for site in self._held_sites:
                stack.enter_context(self._site_locks[site])
            catalog = fetch_catalog(self.workload, self._api)
            yield all(set(holders) - {self.site} for site in self._held_sites for holders in catalog[site].values())

    def advance_versions(self) -> None:
        """A new key commits a version without changing a partition."""
        for site in self._held_sites:
            with self._site_locks[site]:
                self._repeat_with_key(self._get_newest_partition(site), uuid.uuid4().hex)

    def probe_stale_disk(self, dataset: str) -> None:
        site = str(self._random.choice(self._held_sites))
        self._attempt_command("stale_ingest", self._get_newest_partition(site))

    def accept_disk(self, dataset: str) -> None:
        for site in self._held_sites:
            self._accept_site(site)

    def _repeat_with_key(self, batch: Batch, key: str) -> None:
        wait_until(lambda: self._attempt_command("copy", batch, key=key), f"the ingest of {batch} with key={key}")

    def _accept_site(self, site: str) -> None:
        with self.history.record_operation("accept_holder", site=site, holder=self.site):
            wait_until(lambda: self._run_command(site, "site-accept")["exit_status"] == 0, f"site-accept of {site}")

    def _get_newest_partition(self, site: str) -> Batch:
        return list(fetch_catalog(self.workload, self._api)[site])[-1]

    def _make_random_changes(self, site: str) -> None:
        catalog = fetch_catalog(self.workload, self._api)
        last_day = find_last_complete_day(catalog)
        required_holders = set() if self._shares_locks else set(self.workload.list_holders(site))
        batches = [batch for batch, holders in catalog[site].items() if required_holders <= set(holders)]
        if all(batch.day <= last_day for batch in catalog[site]):
            self.change_partition(make_partition(self.workload, site, last_day + 1))
        elif batches and (batch := batches[0]).day <= last_day - RETAINED_DAY_COUNT:
            if should_purge(self.workload, batch) or self.site in catalog[site][batch]:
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
        key: str | None = None,
    ) -> bool:
        arguments: list[object] = ["drop-partition", batch.partition]
        if not is_drop:
            input_directory = self.history.path.with_suffix(".input") / batch.site
            input_directory.mkdir(parents=True, exist_ok=True)
            arguments = ["ingest", *write_batch(self.workload, batch, input_directory), "--partition", batch.partition]
            is_registered = should_register(self.workload, self.site, batch)
            arguments += [*(["--register"] if is_registered else []), *(["--key", key] if key else [])]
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
