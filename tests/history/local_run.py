"""Records a history on this host: starts a cluster, runs clients and fault drivers, restarts every node, and audits."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from history.api import ApiClient
from history.faults import DiskFaultDriver, ProcessFaultDriver
from history.ingest_client import IngestClient
from history.local_cluster import LocalCluster
from history.night_client import NightClient, get_job_client_type
from history.notifications import read_notifications
from history.operations import HistoryWriter
from history.partition_client import PartitionClient
from history.postgresql import PostgresqlServer
from history.site_audit import audit_site, erase_affected_jobs
from history.workload import DAILY_DATASET, DATASETS, Workload, write_workload

# On these links a `large` job takes a few seconds, so faults reach every step. Some outlast the progress timeout.
CLUSTER_OPTIONS = "--relays-per-region 2 --threads 2 --link-mbit 2 --link-rtt-ms 40 --progress-timeout-seconds 2"
FAULT_DRIVER_COUNT = 4  # The last one waits for short steps.


@dataclass(frozen=True)
class RunOptions:
    seed: int = 0
    workload: str = "appends"  # Or "nights".
    job_count: int = 200
    client_count: int = 5  # One more than the jobs that run at once. A single client also meters each job's bytes.
    site_count: int = 8
    region_count: int = 3
    job_store: str = "sqlite"
    fault_interval_seconds: float = 1.0  # Mean pause of each process fault driver.
    disk_fault_probability: float = 0.08  # After each ingest.


def make_workload(options: RunOptions) -> Workload:
    sites = sorted(f"region-{index % options.region_count}/site-{index}" for index in range(options.site_count))
    if options.workload == "appends":
        return Workload(options.seed, sites, [dataset for dataset in DATASETS if dataset != DAILY_DATASET])
    # The last site of each region has no replica.
    replicas = {site: holder for site, holder in pairwise(sites) if site.split("/")[0] == holder.split("/")[0]}
    return Workload(options.seed, sites, [DAILY_DATASET], replicas=replicas)


def record_local_run(options: RunOptions, output_directory: Path) -> None:
    workload = make_workload(options)
    sites = workload.sites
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
        with history.record_operation("notifications") as result:
            log_paths = [Path(node["log"]) for node in nodes if node["role"] == "coordinator"]
            result["calls"] = [call for path in log_paths for call in read_notifications(path)]
        with history.record_operation("node_exits") as result:
            result |= {node["name"]: node["restart_count"] for node in nodes}
        for node in nodes:
            cluster.restart_node(node["name"])
        if database:
            database.crash()
            database.start()
        get_job_client_type(workload)(workload, ApiClient(cluster.config_path), "audit", history).audit_jobs()
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda site: audit_site(workload, cluster.config_path, site, history), sites))
        erase_affected_jobs(cluster.config_path, output_directory, history)


def run_jobs_without_holder(workload: Workload, cluster: LocalCluster, history: HistoryWriter) -> None:
    """Stops the node of a site that has a current replica, for the whole of a job and its `assign` job."""
    site = str(workload.make_random("stopped holder").choice(list(workload.replicas)))
    client = NightClient(workload, ApiClient(cluster.config_path), "replica", history)
    parameters = client.draw_parameters() | client.select_window()
    timeout = {"site_timeout_seconds": workload.site_timeout_seconds}
    with history.record_operation("fault", action="pause", role="site", target=site):
        cluster.send_signal(site, signal.SIGSTOP)
        job_id = client.submit_job(parameters | timeout | {"excluded_sites": []})
        assert job_id
        client.finish_job(job_id)
        if assign_job_id := client.submit_derived_job("assign", job_id, timeout):
            client.finish_job(assign_job_id)
        cluster.send_signal(site, signal.SIGCONT)


def run_clients(
    options: RunOptions,
    workload: Workload,
    cluster: LocalCluster,
    database: PostgresqlServer | None,
    history: HistoryWriter,
) -> None:
    stop_event = threading.Event()

    def run_job_client(index: int) -> None:
        client = get_job_client_type(workload)(workload, ApiClient(cluster.config_path), f"client-{index}", history)
        for _ in range(index, options.job_count, options.client_count):
            if options.client_count == 1:
                client.run_metered_job(cluster.get_status)
            else:
                client.run_random_job()

    site_locks = {site: threading.RLock() for site in workload.sites}
    ingest_clients: list[IngestClient | PartitionClient] = []
    for index, site in enumerate(workload.sites):
        arguments = (workload, cluster.config_path, site, HistoryWriter(history.path.with_stem(f"site-{index}")))
        ingest_clients.append(
            PartitionClient(*arguments, site_locks) if workload.has_nights else IngestClient(*arguments)
        )
    with ThreadPoolExecutor(len(ingest_clients) + FAULT_DRIVER_COUNT + options.client_count) as executor:
        list(executor.map(lambda client: client.load_datasets(), ingest_clients))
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
    for client in ingest_clients:
        if isinstance(client, PartitionClient):
            client.copy_partitions()
    if workload.replicas:
        run_jobs_without_holder(workload, cluster, history)
