"""Records a history on this host: starts a cluster, runs clients and fault drivers, restarts every node, and audits."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from history.api import ApiClient
from history.faults import DiskFaultDriver, ProcessFaultDriver
from history.ingest_client import IngestClient
from history.job_client import JobClient
from history.local_cluster import LocalCluster
from history.operations import HistoryWriter
from history.postgresql import PostgresqlServer
from history.site_audit import audit_site
from history.workload import DATASETS, Workload, write_workload

# On these links a `large` job takes a few seconds, so faults reach every step. Some outlast the progress timeout.
CLUSTER_OPTIONS = "--relays-per-region 2 --threads 2 --link-mbit 2 --link-rtt-ms 40 --progress-timeout-seconds 2"
FAULT_DRIVER_COUNT = 4  # The last one waits for short steps.


@dataclass(frozen=True)
class RunOptions:
    seed: int = 0
    job_count: int = 200
    client_count: int = 5  # One more than the jobs that run at once. A single client also meters each job's bytes.
    site_count: int = 8
    region_count: int = 3
    job_store: str = "sqlite"
    fault_interval_seconds: float = 1.0  # Mean pause of each process fault driver.
    disk_fault_probability: float = 0.08  # After each ingest.


def record_local_run(options: RunOptions, output_directory: Path) -> None:
    sites = sorted(f"region-{index % options.region_count}/site-{index}" for index in range(options.site_count))
    workload = Workload(options.seed, sites, list(DATASETS))
    output_directory.mkdir(parents=True)
    write_workload(workload, output_directory / "workload.json")
    history = HistoryWriter(output_directory / "jobs.history")
    with ExitStack() as stack:
        cluster_options = CLUSTER_OPTIONS.split()
        database = stack.enter_context(PostgresqlServer()) if options.job_store == "postgresql" else None
        if database:
            cluster_options += ["--coordinators", "2", "--postgresql-url", database.url]
        cluster = stack.enter_context(LocalCluster(output_directory / "cluster", sites, cluster_options))
        run_clients(options, workload, cluster, database, history)
        nodes = cluster.get_status()["nodes"]
        with history.record_operation("node_exits") as result:
            result |= {node["name"]: node["restart_count"] for node in nodes}
        for node in nodes:
            cluster.restart_node(node["name"])
        if database:
            database.crash()
            database.start()
        JobClient(workload, ApiClient(cluster.config_path), "audit", history).audit_jobs()
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda site: audit_site(cluster.config_path, site, history), sites))


def run_clients(
    options: RunOptions,
    workload: Workload,
    cluster: LocalCluster,
    database: PostgresqlServer | None,
    history: HistoryWriter,
) -> None:
    stop_event = threading.Event()

    def run_job_client(index: int) -> None:
        client = JobClient(workload, ApiClient(cluster.config_path), f"client-{index}", history)
        for _ in range(index, options.job_count, options.client_count):
            if options.client_count == 1:
                client.run_metered_job(cluster.get_status)
            else:
                client.run_random_job()

    ingest_clients = [
        IngestClient(workload, cluster.config_path, site, HistoryWriter(history.path.with_stem(f"site-{index}")))
        for index, site in enumerate(workload.sites)
    ]
    with ThreadPoolExecutor(len(ingest_clients) + FAULT_DRIVER_COUNT + options.client_count) as executor:
        list(executor.map(IngestClient.load_datasets, ingest_clients))
        background_tasks = []
        try:
            for client in ingest_clients:
                disk_driver = DiskFaultDriver(cluster, client, options.disk_fault_probability)
                background_tasks.append(executor.submit(client.run, stop_event.is_set, disk_driver.inject_random_fault))
            for index in range(FAULT_DRIVER_COUNT):
                driver = ProcessFaultDriver(cluster, database, history, workload.make_random("faults", index))
                run = driver.run_at_short_steps if index == FAULT_DRIVER_COUNT - 1 else driver.run
                background_tasks.append(executor.submit(run, stop_event.is_set, options.fault_interval_seconds))
            list(executor.map(run_job_client, range(options.client_count)))
        finally:
            stop_event.set()
            for task in background_tasks:
                task.result()
