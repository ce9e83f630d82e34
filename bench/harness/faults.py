"""Times jobs under faults against the same jobs without, and compares their digests: bench/faults."""

import argparse
import json
import random
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

import numpy as np

from harness.fault_cluster import FAULT_ACTIONS, RELEASE_SECONDS, Fault, FaultCluster, TimedJob, start_fault_cluster
from harness.job_fetch import open_job_file, read_rows
from harness.native import find_nearest
from harness.node_fault import ROLES, choose_node
from harness.workload import Workload, export_rows

LABELED_ROW_COUNT = 100_000
MAX_DOWNTIME_SECONDS = 5
RACK_COUNT = 10
LARGE_JOB_COUNT = 4  # The default max_concurrent_jobs.
SMALL_JOB_K = 20


class Comparison:
    """Prints each job under faults beside the same job without, and collects the violations."""

    def __init__(self, prints_steps: bool) -> None:
        self.prints_steps = prints_steps
        self.violations: list[str] = []

    def compare_jobs(self, actual: TimedJob, expected: TimedJob, faults: Sequence[Fault], downtime: float) -> float:
        """Returns the seconds beyond the fault-free time and `downtime`."""
        name = str(faults[0]) if len(faults) == 1 else f"{actual.fault_count} faults"
        excess_seconds = actual.seconds - expected.seconds - downtime
        notes = [
            "(ended before it)" if faults and not actual.fault_count else "",
            actual.format_steps() if self.prints_steps else "",
        ]
        print(f"{name}: {actual.seconds:.1f} s, {excess_seconds:+.1f}", *filter(None, notes), flush=True)
        if actual.digest != expected.digest:
            self.violations.append(f"{name}: digest={actual.digest}, expected {expected.digest}")
        for key, budget in actual.job["budget"].items():
            if actual.job["bytes"].get(key, 0) > budget:
                self.violations.append(f"{name}: bytes.{key}={actual.job['bytes'][key]}, expected at most {budget}")
        return excess_seconds


def print_spread(name: str, values: Sequence[float]) -> None:
    print(f"{name}: median {median(values):.2f} s, maximum {max(values):.2f} s of {len(values)}", flush=True)


def run_chain(cluster: FaultCluster, night_count: int, get_faults: Callable[[int], list[Fault]]) -> Iterator[TimedJob]:
    """Yields a first night and `night_count` ordinary ones."""
    job_id = None
    for night_index in range(night_count + 1):
        cluster.ingest_night(night_index)
        night = cluster.run_job(get_faults(night_index) if night_index else [], warm_start=job_id)
        job_id = night.job["job_id"]
        yield night


def run_reference_chain(workload: Workload, night_count: int) -> list[TimedJob]:
    nights, store_bytes, centers = [], [], []
    with start_fault_cluster(workload) as cluster:
        store_path = cluster.cluster_directory / "jobs.sqlite"
        for night in run_chain(cluster, night_count, lambda _: []):
            nights.append(night)
            print(f"night {len(nights)}: {night.seconds:.1f} s", flush=True)
            store_bytes.append(store_path.stat().st_size)
            centers.append(read_rows(open_job_file(cluster.config_path, night.job["job_id"], "centers.npy")))
        rows = export_rows(cluster.input_directory, "inlier-sample", rows=LABELED_ROW_COUNT, sample_seed=2)[0]
    labels = [find_nearest(rows, np.ascontiguousarray(night_centers, np.float64))[0] for night_centers in centers]
    changed_shares = [float(np.mean(previous != current)) for previous, current in pairwise(labels)]
    print("job store, MB:", *(f"{size / 1e6:.0f}" for size in store_bytes))
    print_spread("ordinary nights without faults", [night.seconds for night in nights[1:]])
    print("slowest:", max(nights[1:], key=lambda night: night.seconds).format_steps())
    print(f"changed labels: mean {mean(changed_shares):.3%}, maximum {max(changed_shares):.3%}")
    growth_bytes = (store_bytes[-1] - store_bytes[0]) / night_count
    print(f"job store: {growth_bytes / 1e6:.1f} MB a night, {growth_bytes / store_bytes[0]:.3f} of the first night")
    return nights


def load_reference_chain(workload: Workload, night_count: int, path: Path | None) -> list[TimedJob]:
    """Runs the chain, unless an earlier run has stored it in `path`."""
    if path and path.exists():
        return [TimedJob(**night) for night in json.loads(path.read_text())]
    nights = run_reference_chain(workload, night_count)
    if path:
        path.write_text(json.dumps([asdict(night) for night in nights]))
    return nights


def list_kills(cluster: FaultCluster, arguments: argparse.Namespace, job_seconds: float) -> list[Fault]:
    nodes = [choose_node(cluster.input_directory, role) for role in arguments.roles]
    return [Fault("kill", (node,), share * job_seconds) for node in nodes for share in arguments.moments]


def measure_reference_chain(workload: Workload, arguments: argparse.Namespace, _: Comparison) -> None:
    """Ordinary nights without faults: their times, label changes and the job store's growth."""
    load_reference_chain(workload, arguments.nights, arguments.reference_file)


def measure_ordinary_nights(workload: Workload, arguments: argparse.Namespace, comparison: Comparison) -> None:
    """One fault in each ordinary night: a kill of each of --roles at each of --moments, and then random ones."""
    reference = load_reference_chain(workload, arguments.nights, arguments.reference_file)
    generator = random.Random(arguments.fault_seed)
    faults: list[Fault] = []
    with start_fault_cluster(workload) as cluster:

        def draw_faults(night_index: int) -> list[Fault]:
            job_seconds = min(reference[night_index].seconds, median(night.seconds for night in reference[1:]))
            kills = list_kills(cluster, arguments, job_seconds)
            if night_index <= len(kills):
                faults.append(kills[night_index - 1])
            else:
                action, node = (
                    generator.choice(FAULT_ACTIONS),
                    generator.choice(cluster.list_nodes(generator.choice(ROLES))),
                )
                downtime_seconds = 0 if action == "kill" else generator.uniform(1, MAX_DOWNTIME_SECONDS)
                faults.append(Fault(action, (node,), generator.uniform(0, 0.9 * job_seconds), downtime_seconds))
            return faults[-1:]

        seconds, excess_seconds = [], []
        for night, expected in zip(run_chain(cluster, arguments.nights, draw_faults), reference, strict=False):
            downtime_seconds = faults[-1].downtime_seconds if faults else 0
            excess = comparison.compare_jobs(night, expected, faults[-1:], downtime_seconds)
            if night.fault_count:
                seconds.append(night.seconds)
                excess_seconds.append(excess)
    print_spread("ordinary nights with a fault", seconds)
    print_spread("beyond the fault-free time and the downtime", excess_seconds)


def run_cold_job(cluster: FaultCluster, faults: Sequence[Fault] = (), **options: object) -> TimedJob:
    """Leaves no stored rows for the next job to reuse."""
    night = cluster.run_job(faults, **options)
    cluster.run_json_command("delete", night.job["job_id"])
    time.sleep(RELEASE_SECONDS)
    for directory in cluster.cluster_directory.glob("nodes/*/store/slices"):
        shutil.rmtree(directory, ignore_errors=True)
    return night


def measure_first_nights(workload: Workload, arguments: argparse.Namespace, comparison: Comparison) -> None:
    """First nights with a kill of each of --roles at each of --moments, and one with three kills of every relay."""
    with start_fault_cluster(workload) as cluster:
        cluster.ingest_night(0)
        expected = run_cold_job(cluster)
        print(f"without faults: {expected.seconds:.1f} s", expected.format_steps())
        for fault in list_kills(cluster, arguments, expected.seconds):
            comparison.compare_jobs(run_cold_job(cluster, [fault]), expected, [fault], 0)
        relays = cluster.list_nodes("relay")
        kills = [
            Fault("kill", (relay,), expected.seconds * (index + 1) / (3 * len(relays) + 1))
            for index, relay in enumerate(3 * relays)
        ]
        night = run_cold_job(cluster, kills)
        comparison.compare_jobs(night, expected, kills, 0)
        print(f"bytes: {night.job['bytes']}, budget: {night.job['budget']}")


def measure_lost_rack(workload: Workload, arguments: argparse.Namespace, comparison: Comparison) -> None:
    """A tenth of the sites stops answering at each of --moments, and then for good. Copies write all rows to disk."""
    with start_fault_cluster(workload, failure_domains=RACK_COUNT) as cluster:
        cluster.ingest_night(0)

        def wait_for_copies(name: str) -> None:
            start_time = time.monotonic()
            cluster.run_json_command("dataset", "show", wait_seconds=600)
            print(f"{name}: {time.monotonic() - start_time:.1f} s", flush=True)

        cluster.run_json_command("dataset", "set", copy_count=2)
        wait_for_copies("first copies")
        expected = run_cold_job(cluster)
        print(f"without faults: {expected.seconds:.1f} s", expected.format_steps())
        regions = sorted({site.partition("/")[0] for site in cluster.list_nodes("site")})
        sites = sorted(cluster.list_nodes("site"))
        rack = tuple(
            site
            for region in regions
            for site in [name for name in sites if name.startswith(f"{region}/")][::RACK_COUNT]
        )
        for share in arguments.moments:
            fault = Fault("pause", rack, share * expected.seconds, 3600)
            comparison.compare_jobs(run_cold_job(cluster, [fault]), expected, [fault], 0)
        cluster.run_json_command("dataset", "set", dead_node_seconds=10)
        with cluster.apply_fault(Fault("pause", rack, 0)):
            start_time = time.monotonic()
            while not cluster.run_json_command("dataset", "show")["missing_copy_count"]:
                time.sleep(1)
            print(f"loss reported: {time.monotonic() - start_time:.1f} s")
            wait_for_copies("copies restored, with dead_node_seconds=10")
            comparison.compare_jobs(run_cold_job(cluster), expected, [], 0)


def measure_lost_region(workload: Workload, _: argparse.Namespace, comparison: Comparison) -> None:
    """The coordinator's region stops answering, and a coordinator starts on an empty job store."""
    with start_fault_cluster(workload) as cluster:
        for night_index in range(2):
            cluster.ingest_night(night_index)
        region = cluster.read_status()["regions"][0]["name"]
        expected = run_cold_job(cluster, exclude_region=region)
        print(f"without faults: {expected.seconds:.1f} s", expected.format_steps())
        nodes = tuple(
            node for node in cluster.list_nodes("site") + cluster.list_nodes("relay") if node.startswith(region)
        )
        with cluster.apply_fault(Fault("pause", (*nodes, "coordinator-0"), 0)):
            for path in cluster.cluster_directory.glob("jobs.sqlite*"):
                path.unlink()
            cluster.send_signal(["coordinator-0"], signal.SIGKILL)
            night = cluster.run_job(exclude_region=region)
        print(f"from the coordinator's start to the job's: {night.seconds - night.job['job_seconds']:.1f} s")
        comparison.compare_jobs(night, expected, [], 0)


def measure_small_job(workload: Workload, _: argparse.Namespace, comparison: Comparison) -> None:
    """A job with k = 20 alone, and at three moments after four first nights have been submitted."""
    with start_fault_cluster(workload) as cluster:
        cluster.ingest_night(0)
        seeds = range(100, 103)
        expected = [cluster.run_job(k=SMALL_JOB_K, seed=seed) for seed in seeds]
        for job in expected:
            print(f"alone: {job.seconds:.1f} s", job.format_steps())
            cluster.run_json_command("delete", job.job["job_id"])
        time.sleep(RELEASE_SECONDS)
        with ThreadPoolExecutor(LARGE_JOB_COUNT) as executor:
            large_jobs = [executor.submit(cluster.run_job, seed=seed) for seed in range(LARGE_JOB_COUNT)]
            for seed, alone in zip(seeds, expected, strict=True):
                time.sleep(2 * RELEASE_SECONDS)
                running_count = sum(not job.done() for job in large_jobs)
                job = cluster.run_job(k=SMALL_JOB_K, seed=seed)
                print(
                    f"behind {running_count} jobs: {job.seconds:.1f} s, {job.seconds / alone.seconds:.2f}x",
                    job.format_steps(),
                )
                if job.digest != alone.digest:
                    comparison.violations.append(f"seed={seed}: digest={job.digest}, expected {alone.digest}")
        print_spread("large jobs", [job.result().seconds for job in large_jobs])


SCENARIOS = {
    "reference": measure_reference_chain,
    "ordinary-nights": measure_ordinary_nights,
    "first-nights": measure_first_nights,
    "lost-rack": measure_lost_rack,
    "lost-region": measure_lost_region,
    "small-job": measure_small_job,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="bench/faults", description="Exits with 1 if a digest differs or a job exceeds its budget."
    )
    parser.add_argument(
        "scenario", choices=SCENARIOS, help=" ".join(f"{name}: {run.__doc__}" for name, run in SCENARIOS.items())
    )
    Workload.add_arguments(parser)
    parser.add_argument("--nights", type=int, default=28, help="ordinary nights")
    parser.add_argument("--reference-file", type=Path, help="keeps the fault-free chain between runs of one workload")
    parser.add_argument("--roles", nargs="*", choices=ROLES, default=ROLES, help="of the nodes that are killed")
    parser.add_argument("--moments", nargs="*", type=float, default=[], help="as shares of the fault-free time")
    parser.add_argument("--fault-seed", type=int, default=1)
    parser.add_argument("--steps", action="store_true", help="prints the end of each step of each job")
    arguments = parser.parse_args()
    workload, comparison = Workload.from_arguments(arguments), Comparison(arguments.steps)
    print(workload, flush=True)
    SCENARIOS[arguments.scenario](workload, arguments, comparison)
    print("\n".join(f"FAILED: {violation}" for violation in comparison.violations) or "all checks passed")
    sys.exit(bool(comparison.violations))


if __name__ == "__main__":
    main()
