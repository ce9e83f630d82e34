"""Times requests on a cluster with thousands of stored jobs or partitions: bench/years."""

import argparse
import signal
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from harness.commands import CommandError, run_command, start_cluster
from harness.fault_cluster import RELEASE_SECONDS, LocalCluster
from harness.process_usage import ProcessUsage, read_process_usage

COORDINATOR = "coordinator-0"
REQUEST_COUNT = 20
WORKER_COUNT = 8


def read_coordinator_usage(cluster: LocalCluster) -> ProcessUsage:
    process_id = next(node["process_id"] for node in cluster.read_status()["nodes"] if node["name"] == COORDINATOR)
    usage = read_process_usage(process_id)
    assert usage is not None
    return usage


def time_request(request: Callable[[], object]) -> float:
    start_time = time.monotonic()
    request()
    return time.monotonic() - start_time


def measure_requests(cluster: LocalCluster, name: str, requests: Sequence[Callable[[], object]]) -> None:
    time.sleep(RELEASE_SECONDS)
    start_cpu_seconds = read_coordinator_usage(cluster).cpu_seconds
    seconds = np.median([time_request(request) for request in requests])
    cpu_seconds = (read_coordinator_usage(cluster).cpu_seconds - start_cpu_seconds) / len(requests)
    print(f"{name}: {1000 * seconds:.0f} ms, coordinator {1000 * cpu_seconds:.1f} CPU ms", flush=True)


def ingest_partitions(cluster: LocalCluster, site: str, indexes: range) -> None:
    """Each partition has one row, which depends on the site and the index."""
    directories = [cluster.input_directory / site / f"hour={index:05}" for index in indexes]
    for index, directory in zip(indexes, directories, strict=True):
        directory.mkdir(parents=True)
        np.save(directory / "rows.npy", np.array([[index, int(site.rpartition("-")[2])]], np.float32))
    run_command("ingest", *directories, config=cluster.config_path, site=site, register=True)


def run_job(cluster: LocalCluster, seed: int) -> str:
    return str(cluster.run_json_command("submit", k=2, seed=seed, wait=True)["job_id"])


def measure_common_requests(cluster: LocalCluster, partition_count: int) -> None:
    """Adds one partition to every site."""
    sites, job_ids = cluster.list_nodes("site"), list[str]()
    measure_requests(cluster, "job", [lambda: job_ids.append(run_job(cluster, 0))] * 5)
    for arguments in (("status", job_ids[0]), ("list",)):
        measure_requests(cluster, arguments[0], [partial(cluster.run_json_command, *arguments)] * REQUEST_COUNT)
    measure_requests(cluster, "delete", [partial(cluster.run_json_command, "delete", job_id) for job_id in job_ids])
    new_indexes = range(partition_count, partition_count + 1)
    ingests = [partial(ingest_partitions, cluster, site, new_indexes) for site in sites]
    measure_requests(cluster, "ingest", ingests[:REQUEST_COUNT])
    with ThreadPoolExecutor(len(sites)) as executor:
        list(executor.map(lambda ingest: ingest(), ingests[REQUEST_COUNT:]))


def measure_concurrent_ingests(cluster: LocalCluster, partition_index: int) -> int:
    """Returns the number of failures."""
    sites, indexes = cluster.list_nodes("site"), range(partition_index, partition_index + 1)
    with ThreadPoolExecutor(len(sites)) as executor:
        ingests = [executor.submit(time_request, partial(ingest_partitions, cluster, site, indexes)) for site in sites]
    failure_count = sum(isinstance(ingest.exception(), CommandError) for ingest in ingests)
    seconds = [ingest.result() for ingest in ingests if not isinstance(ingest.exception(), CommandError)]
    memory_mib = read_coordinator_usage(cluster).anonymous_bytes >> 20
    print(
        f"{len(sites)} ingests at once: {failure_count} failed, median {np.median(seconds):.2f} s, "
        f"p99 {np.quantile(seconds, 0.99):.2f} s; coordinator {memory_mib} MiB"
    )
    return failure_count


def measure_restart(cluster: LocalCluster) -> None:
    cluster.send_signal([COORDINATOR], signal.SIGKILL)
    seconds = time_request(partial(cluster.run_json_command, "list"))
    usage = read_coordinator_usage(cluster)
    print(f"start: {seconds:.2f} s, {usage.cpu_seconds:.2f} CPU s, {usage.anonymous_bytes >> 20} MiB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/years", description="Exits with 1 if a request fails.")
    parser.add_argument("--sites", type=int, default=800)
    parser.add_argument("--partitions", type=int, default=1, help="of each site")
    parser.add_argument("--jobs", type=int, nargs="+", default=[0, 6000], help="measures at each count of stored jobs")
    arguments = parser.parse_args()
    failure_count = 0
    with TemporaryDirectory(prefix="coreset-years-") as directory:
        cluster = LocalCluster(Path(directory))
        with (
            start_cluster(cluster.cluster_directory, sites=arguments.sites, threads=1),
            ThreadPoolExecutor(WORKER_COUNT) as pool,
        ):
            partition_count, job_count = arguments.partitions, 0
            sites = cluster.list_nodes("site")
            list(pool.map(lambda site: ingest_partitions(cluster, site, range(partition_count)), sites))
            for next_job_count in arguments.jobs:
                start_time = time.monotonic()
                list(pool.map(partial(run_job, cluster), range(job_count, next_job_count)))
                job_count = next_job_count
                print(
                    f"== {job_count} jobs (stored in {time.monotonic() - start_time:.0f} s), "
                    f"{partition_count} partitions at each of {len(sites)} sites",
                    flush=True,
                )
                measure_common_requests(cluster, partition_count)
                failure_count += measure_concurrent_ingests(cluster, partition_count + 1)
                partition_count += 2
                measure_restart(cluster)
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
