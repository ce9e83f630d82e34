"""Records a history of the `fleet` workload on this host."""

import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from history.api import ApiClient, wait_until
from history.catalog.hosts import Host
from history.catalog.run import CLUSTER_OPTIONS, PROCESS_FAULT_DRIVER_COUNT, repeat_steps
from history.catalog.storage_faults import StorageFaultDriver
from history.faults import ProcessFaultDriver
from history.fleet import cancellation_client
from history.fleet.batches import SITES, get_region
from history.fleet.change_client import DEAD_NODE_SECONDS, ChangeClient, CommandRunner
from history.fleet.dataset_clients import DatasetClients
from history.fleet.job_client import FleetJobClient
from history.local_cluster import LocalCluster
from history.operations import HistoryWriter, Json
from history.partitions import find_markers, list_registered_files
from history.postgresql import PostgresqlServer

HISTORY_NAME = "fleet.history"
CHANGE_PERMIT_COUNT = 16
COPY_WAIT_SECONDS = 5
ROW_FILE_PATTERNS = ("*.rows", "*.ids", "*.index", "*.labels", "slices/*-*")


@dataclass(frozen=True)
class FleetOptions:
    seed: int = 0
    seconds: float = 120  # For how long the clients start commands and jobs.
    job_store: str = "sqlite"
    dataset_count: int = 2
    relays_per_region: int = 1
    fault_interval_seconds: float = 3.0  # Mean pause of each process fault driver.
    kill_probability: float = 0.15  # Of each command that changes a dataset.
    full_disks: bool = False  # Mounts a tmpfs for each disk, which needs CAP_SYS_ADMIN.


class FleetRun:
    """The clients and the fault drivers of one running cluster."""

    def __init__(
        self, options: FleetOptions, cluster: LocalCluster, database: PostgresqlServer | None, directory: Path
    ) -> None:
        self.cluster = cluster
        self.history = HistoryWriter(directory / HISTORY_NAME)
        self.hosts = {site: Host(cluster.config_path, site, self.history) for site in SITES}
        self._database = database
        self._directory = directory
        self._seeds = np.random.SeedSequence(options.seed)
        self._change_permits = threading.Semaphore(CHANGE_PERMIT_COUNT)
        wait_until(ApiClient(cluster.config_path).find_leader, "a leader")
        self.storage = StorageFaultDriver(cluster, database, self.hosts, self.history, directory / "backups")
        self.datasets = {
            str(index): self._make_clients(str(index), options.kill_probability)
            for index in range(options.dataset_count)
        }
        runner = CommandRunner(cluster.config_path, self.history, cancellation_client.DATASET, self._make_random(), 0)
        self.cancellations = cancellation_client.CancellationClient(runner, directory / "input", self._make_random())

    def run_clients(self, seconds: float, fault_interval_seconds: float) -> None:
        stop_event = threading.Event()
        steps: list[Callable[[], None]] = [
            partial(self._damage_random_disk, self._make_random()),
            partial(self._fail_random_site, self._make_fault_driver(), self._make_random()),
            partial(self._damage_random_replica, stop_event, self._make_random()),
            partial(self._search_random_disk, self._make_random()),
            self._cancel_operation,
        ]
        for clients in self.datasets.values():
            steps += [clients.run_night_or_deletion, clients.run_daytime_job]
            steps += [clients.revise_random_day, clients.repeat_random_request]
        for _ in range(PROCESS_FAULT_DRIVER_COUNT):
            steps.append(partial(self._make_fault_driver().run, stop_event.is_set, fault_interval_seconds))
        repeat_steps(steps, stop_event, seconds)

    def audit_cluster(self) -> None:
        """Runs after all faults: the copies must become complete and outlast the input, and a deletion erases all."""
        with self.history.record_operation("node_exits") as result:
            result |= {node["name"]: node["restart_count"] for node in self.cluster.get_status()["nodes"]}
        with self.history.record_operation("audit") as result:
            for clients in self.datasets.values():
                clients.run_night()
            ApiClient(self.cluster.config_path).wait_for_synchronized_sites()
            self._wait_for_purges()
            wait_until(self._are_copies_complete, "missing_copy_count=0")
            self._record_copies("copied")
            wait_until(lambda: not self._list_running_operations(), "the operations of killed commands")
            self.cancellations.list_and_delete_dataset()
            shutil.rmtree(self._directory / "input")
            for clients in self.datasets.values():
                for job_id in clients.jobs.done_job_ids[-4:]:
                    clients.jobs.rerun_job(job_id)
                if (job := clients.run_window_job())["state"] == "done":
                    clients.jobs.export_labels(job["job_id"])
                clients.changes.delete_dataset(should_delete_jobs=True)
            self._wait_for_purges()
            self._record_copies("deleted")
            with self.history.record_operation("inventory") as inventory:
                paths = (path for pattern in ROW_FILE_PATTERNS for path in self.cluster.directory.rglob(pattern))
                inventory["paths"] = [str(path) for path in paths]
            result["is_complete"] = True

    def _make_random(self) -> np.random.Generator:
        return np.random.default_rng(self._seeds.spawn(1)[0])

    def _make_fault_driver(self) -> ProcessFaultDriver:
        return ProcessFaultDriver(self.cluster, self._database, self.history, self._make_random())

    def _make_clients(self, dataset: str, kill_probability: float) -> DatasetClients:
        runner = CommandRunner(self.cluster.config_path, self.history, dataset, self._make_random(), kill_probability)
        changes = ChangeClient(runner, self._directory / "input", self._change_permits)
        return DatasetClients(changes, FleetJobClient(runner, self._directory / "labels"), self._make_random())

    def _wait_for_purges(self) -> None:
        api = ApiClient(self.cluster.config_path)
        for dataset in [*self.datasets, cancellation_client.DATASET]:
            path = f"/v1/datasets/{dataset}/partitions"
            wait_until(partial(has_no_pending_purge, api, path), f"the purges of dataset={dataset}")
        for clients in self.datasets.values():
            clients.changes.fetch_listing()

    def _list_running_operations(self) -> list[Json]:
        operations = ApiClient(self.cluster.config_path).call("GET", "/v1/operations").parse_json()["operations"]
        return [operation for operation in operations if operation["state"] == "running"]

    def _record_copies(self, phase: str) -> None:
        for clients in self.datasets.values():
            clients.changes.fetch_listing(phase)
        for site in SITES:
            self._search_disk(site, phase)

    def _search_disk(self, holder: str, phase: str) -> None:
        directory = self.hosts[holder].store_directory
        with self.hosts[holder].lock, self.history.record_operation("search", holder=holder, phase=phase) as result:
            result["markers"] = find_markers(directory)
            result["object_markers"] = find_markers(directory, list_row_files)
            result["registered_markers"] = find_markers(directory, list_registered_files) if phase == "copied" else []

    def _cancel_operation(self) -> None:
        time.sleep(2)
        self.cancellations.cancel_ingest()

    def _search_random_disk(self, random: np.random.Generator) -> None:
        time.sleep(1)
        self._search_disk(str(random.choice(SITES)), "running")

    def _are_copies_complete(self) -> bool:
        api = ApiClient(self.cluster.config_path)
        documents = [api.call("GET", f"/v1/datasets/{dataset}/copies").parse_json() for dataset in self.datasets]
        return not any(document.get("missing_copy_count") for document in documents)

    def is_disk_redundant(self, holder: str) -> bool:
        """The leader need not have noticed the previous damage, so this also searches the region's other disks."""

        def find_object_markers(node: str) -> set[int]:
            directory = self.hosts[node].store_directory
            return {*find_markers(directory, list_row_files), *find_markers(directory, list_registered_files)}

        others = [site for site in SITES if site != holder and get_region(site) == get_region(holder)]
        return self._are_copies_complete() and not find_object_markers(holder).difference(
            *map(find_object_markers, others)
        )

    @contextmanager
    def _suspend_changes(self) -> Iterator[None]:
        with ExitStack() as stack:
            for _ in range(CHANGE_PERMIT_COUNT):
                stack.enter_context(self._change_permits)
            yield

    def _damage_random_disk(self, random: np.random.Generator) -> None:
        """Destroys no partition's only copy, which a new one has until its transfer ends."""
        holder = str(random.choice(SITES))
        with self._suspend_changes():
            self.storage.take_backup(holder)
        time.sleep(random.uniform(2, 10))
        action = str(random.choice(["roll_back", "erase", "empty", "fill"], p=[0.35, 0.15, 0.15, 0.35]))
        if action == "fill":
            self.storage.fill_random_disk(random)
            return
        with self._suspend_changes():
            deadline = time.monotonic() + COPY_WAIT_SECONDS
            while not self.is_disk_redundant(holder):
                if time.monotonic() > deadline:
                    return
                time.sleep(0.3)
            if action == "empty":
                self.storage.empty_live_disk(holder)
            else:
                self.storage.restore_backup(holder, random, should_erase=action == "erase")

    def _damage_random_replica(self, stop_event: threading.Event, random: np.random.Generator) -> None:
        """Most restores of the job store end a series, so they are rare enough for chains of inherited plans."""
        if not stop_event.wait(random.uniform(0, 30)):
            self.storage.damage_random_replica(random)

    def _fail_random_site(self, driver: ProcessFaultDriver, random: np.random.Generator) -> None:
        """The fault lasts until other nodes take over the site's copies and operations."""
        time.sleep(random.uniform(2, 16))
        seconds = DEAD_NODE_SECONDS + random.uniform(2, 8)
        driver.fail_target("site", str(random.choice(SITES)), str(random.choice(["pause", "cut"])), seconds)


def list_row_files(store_directory: Path) -> Iterator[Path]:
    return store_directory.rglob("*.rows")


def has_no_pending_purge(api: ApiClient, listing_path: str) -> bool:
    return not api.call("GET", listing_path).parse_json().get("pending_purges")


@contextmanager
def open_fleet_run(options: FleetOptions, directory: Path) -> Iterator[FleetRun]:
    with ExitStack() as stack:
        cluster_options = [*CLUSTER_OPTIONS.split(), "--relays-per-region", options.relays_per_region]
        for option, name in (("--input-root", "input"), ("--output-root", "labels")):
            (directory / name).mkdir()
            cluster_options += [option, directory / name]
        database = stack.enter_context(PostgresqlServer()) if options.job_store == "postgresql" else None
        if database:
            cluster_options += ["--coordinators", "2", "--postgresql-url", database.url]
        cluster = stack.enter_context(LocalCluster(directory / "cluster", SITES, cluster_options))
        run = FleetRun(options, cluster, database, directory)
        if options.full_disks:
            stack.enter_context(run.storage.mount_small_disks())
        yield run


def record_fleet_run(options: FleetOptions, output_directory: Path) -> None:
    output_directory.mkdir(parents=True)
    with open_fleet_run(options, output_directory) as run:
        run.run_clients(options.seconds, options.fault_interval_seconds)
        run.audit_cluster()
