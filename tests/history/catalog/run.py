"""Records a history of the `catalog` workload on this host."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from history.api import ApiClient, wait_until
from history.catalog.command_client import CommandClient, get_current_dataset
from history.catalog.hosts import Host
from history.catalog.intents import HOLDERS, NODES, SITES, Intent
from history.catalog.job_client import CatalogJobClient
from history.catalog.storage_faults import StorageFaultDriver
from history.faults import ProcessFaultDriver
from history.local_cluster import LocalCluster
from history.operations import HistoryWriter
from history.postgresql import PostgresqlServer
from history.programs import run_command

HISTORY_NAME = "catalog.history"
CLUSTER_OPTIONS = "--threads 1 --link-rtt-ms 20 --progress-timeout-seconds 2"
COMMAND_CLIENT_COUNT = 4
JOB_CLIENT_COUNT = 2
PROCESS_FAULT_DRIVER_COUNT = 2
AUDIT_SITE_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class CatalogOptions:
    seed: int = 0
    seconds: float = 120  # For how long the clients start commands and jobs.
    job_store: str = "sqlite"
    relays_per_region: int = 1
    fault_interval_seconds: float = 3.0  # Mean pause of each process fault driver.
    full_disks: bool = False  # Mounts a tmpfs for each disk, which needs CAP_SYS_ADMIN.


def repeat_steps(steps: list[Callable[[], None]], stop_event: threading.Event, seconds: float) -> None:
    """Repeats each step on its own thread, and sets `stop_event` after `seconds` or at the first exception."""

    def repeat_step(run_step: Callable[[], None]) -> None:
        try:
            while not stop_event.is_set():
                run_step()
        finally:
            stop_event.set()

    with ThreadPoolExecutor(len(steps)) as executor:
        tasks = [executor.submit(repeat_step, step) for step in steps]
        stop_event.wait(seconds)
        stop_event.set()
        for task in tasks:
            task.result()


class CatalogRun:
    """The clients and the fault drivers of one running cluster."""

    def __init__(self, seed: int, cluster: LocalCluster, database: PostgresqlServer | None, directory: Path) -> None:
        self.cluster = cluster
        self.history = HistoryWriter(directory / HISTORY_NAME)
        self.hosts = {name: Host(cluster.config_path, name, self.history) for site in SITES for name in HOLDERS[site]}
        self.intents: list[Intent] = []
        self._database = database
        self._seeds = np.random.SeedSequence(seed)
        wait_until(ApiClient(cluster.config_path).find_leader, "a leader")
        self.storage = StorageFaultDriver(cluster, database, self.hosts, self.history, directory / "backups")

    def make_random(self) -> np.random.Generator:
        return np.random.default_rng(self._seeds.spawn(1)[0])

    def make_command_client(self) -> CommandClient:
        api = ApiClient(self.cluster.config_path)
        return CommandClient(self.hosts, api, self.history, self.make_random(), self.intents)

    def make_job_client(self) -> CatalogJobClient:
        return CatalogJobClient(ApiClient(self.cluster.config_path), self.history, self.make_random())

    def run_clients(self, seconds: float, fault_interval_seconds: float) -> None:
        stop_event = threading.Event()

        def run_job_step(client: CatalogJobClient) -> None:
            client.run_random_step(get_current_dataset(self.intents))

        steps: list[Callable[[], None]] = [
            *(self.make_command_client().run_random_step for _ in range(COMMAND_CLIENT_COUNT)),
            *(partial(run_job_step, self.make_job_client()) for _ in range(JOB_CLIENT_COUNT)),
            partial(self.storage.damage_random_disk, self.make_random()),
            partial(self.storage.damage_random_replica, self.make_random()),
        ]
        for _ in range(PROCESS_FAULT_DRIVER_COUNT):
            driver = ProcessFaultDriver(self.cluster, self._database, self.history, self.make_random())
            steps.append(partial(driver.run, stop_event.is_set, fault_interval_seconds))
        repeat_steps(steps, stop_event, seconds)

    def audit_cluster(self, datasets: list[str]) -> None:
        """Runs after all faults: purges must arrive, jobs must finish, and then only current rows may remain."""
        commands, jobs = self.make_command_client(), self.make_job_client()
        with self.history.record_operation("node_exits") as result:
            result |= {node["name"]: node["restart_count"] for node in self.cluster.get_status()["nodes"]}
        with self.history.record_operation("audit"):
            for dataset in datasets:
                for site in set(SITES) - commands.fetch_listing(dataset)["sites"].keys():
                    commands.return_site(dataset, site)
                wait_until(partial(self._has_no_pending_purge, commands, dataset), f"the purges of dataset={dataset}")
            for host in self.hosts.values():
                host.search_disk(phase="idle")
            ApiClient(self.cluster.config_path).wait_for_synchronized_sites()
            for host in self.hosts.values():
                host.search_disk(phase="synchronized")
            done_job_ids = [job_id for job_id in jobs.list_jobs() if jobs.finish_job(job_id)["state"] == "done"]
            for job_id in done_job_ids[:4]:
                jobs.run_job("rerun", source_job_id=job_id)
            for dataset in datasets:
                for site in SITES:
                    commands.copy_partitions(dataset, site, site, should_trust_listing=False)
                jobs.run_job("cluster", dataset, timeout_seconds=AUDIT_SITE_TIMEOUT_SECONDS)
            for job_id in jobs.list_jobs():
                jobs.delete_job(job_id)
            self._collect_garbage()
            for dataset in datasets:
                commands.fetch_listing(dataset)
            for site in SITES:
                with self.history.record_operation("versions", site=site) as result:
                    result |= run_command(
                        "site-versions", "--config", self.cluster.config_path, "--site", site, "--json"
                    )
            jobs.list_jobs()

    def _has_no_pending_purge(self, commands: CommandClient, dataset: str) -> bool:
        is_pending = bool(commands.fetch_listing(dataset).get("pending_purges"))
        time.sleep(is_pending)
        return not is_pending

    def _collect_garbage(self) -> None:
        for holder, host in self.hosts.items():
            run_command("site-collect", "--config", self.cluster.config_path, "--site", holder)
            host.search_disk(phase="collected")


@contextmanager
def open_catalog_run(options: CatalogOptions, directory: Path) -> Iterator[CatalogRun]:
    with ExitStack() as stack:
        cluster_options = [*CLUSTER_OPTIONS.split(), "--relays-per-region", options.relays_per_region]
        database = stack.enter_context(PostgresqlServer()) if options.job_store == "postgresql" else None
        if database:
            cluster_options += ["--coordinators", "2", "--postgresql-url", database.url]
        cluster = stack.enter_context(LocalCluster(directory / "cluster", NODES, cluster_options))
        run = CatalogRun(options.seed, cluster, database, directory)
        if options.full_disks:
            stack.enter_context(run.storage.mount_small_disks())
        yield run


def record_catalog_run(options: CatalogOptions, output_directory: Path) -> None:
    output_directory.mkdir(parents=True)
    with open_catalog_run(options, output_directory) as run:
        run.run_clients(options.seconds, options.fault_interval_seconds)
        run.audit_cluster([str(index) for index in range(int(get_current_dataset(run.intents)) + 1)])
