"""Times `nightly` jobs that run concurrently or meet a slow site, against undisturbed ones: bench/contention."""

import argparse
import json
import os
import signal
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import Any

from harness.commands import start_cluster
from harness.evaluation import check_output
from harness.nightly import check_accuracy
from harness.node_fault import choose_node
from harness.product import DEFAULT_EPSILON, read_output, run_command
from harness.workload import Workload, export_reference

Job = dict[str, Any]

JOB_SEEDS = (1, 2, 3, 4)  # As many as the default max_concurrent_jobs.
RELEASE_SECONDS = 3  # A done job frees its slot and memory after two seconds.
# Seconds stopped, then seconds running. The long pause exceeds the progress timeout.
SITE_SCHEDULES = {"site running 10% of the time": (0.09, 0.01), "site paused for 15 s": (15, 3600)}


def run_job(config_path: Path, k: int, seed: int) -> Job:
    job: Job = json.loads(run_command("submit", config=config_path, k=k, seed=seed, wait=True, json=True))
    return job


def run_with_slow_process(run: Callable[[], Job], process_id: int, stop_seconds: float, run_seconds: float) -> Job:
    """Alternately stops and continues the process until `run` returns."""
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run)
        while not future.done():
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(stop_seconds)
            os.kill(process_id, signal.SIGCONT)
            wait([future], run_seconds)
    return future.result()


def run_scenarios(run: Callable[[int], Job], site_process_id: int, repeat_count: int) -> dict[str, list[Job]]:
    jobs: defaultdict[str, list[Job]] = defaultdict(list)
    for _ in range(repeat_count):
        for seed in JOB_SEEDS:
            jobs["undisturbed"].append(run(seed))
            time.sleep(RELEASE_SECONDS)
        with ThreadPoolExecutor(len(JOB_SEEDS)) as executor:
            jobs["four concurrent jobs"] += executor.map(run, JOB_SEEDS)
        for name, schedule in SITE_SCHEDULES.items():
            time.sleep(RELEASE_SECONDS)
            jobs[name].append(run_with_slow_process(partial(run, JOB_SEEDS[0]), site_process_id, *schedule))
        time.sleep(RELEASE_SECONDS)
    return jobs


def print_scenarios(jobs: dict[str, list[Job]]) -> None:
    print(
        f"\n{'scenario':<32}{'jobs':>5}{'median, s':>11}{'range, s':>16}{'all links, MB':>16}{'cross-region, MB':>18}"
    )
    for name, scenario_jobs in jobs.items():
        seconds = [job["job_seconds"] for job in scenario_jobs]
        total, cross_region = (
            max(job["bytes"][key] for job in scenario_jobs) / 1e6 for key in ("total", "cross_region")
        )
        print(
            f"{name:<32}{len(seconds):>5}{median(seconds):>11.2f}{f'{min(seconds):.2f}-{max(seconds):.2f}':>16}"
            f"{total:>16.1f}{cross_region:>18.1f}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/contention", description="Exits with 1 if a check fails.")
    Workload.add_arguments(parser)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    workload = Workload.from_arguments(arguments)
    print(workload, flush=True)
    violations = []
    with TemporaryDirectory(prefix="coreset-contention-") as directory:
        input_directory, output_directory = Path(directory, "input"), Path(directory, "output")
        workload.generate_input(input_directory)
        link = {"link_mbit": workload.link_mbit, "link_rtt_ms": workload.link_rtt_ms}
        with start_cluster(Path(directory, "cluster"), layout=input_directory, **link) as cluster:
            config_path = Path(cluster["config"])
            process_ids = {node["name"]: node["process_id"] for node in cluster["nodes"] if node["role"] == "site"}

            def ingest_site(site: str) -> None:
                run_command("ingest", input_directory / site / "rows.synthetic", config=config_path, site=site)

            with ThreadPoolExecutor(8) as executor:
                list(executor.map(ingest_site, process_ids))
            site_process_id = process_ids[choose_node(input_directory, "site")]
            jobs = run_scenarios(partial(run_job, config_path, workload.k), site_process_id, arguments.repeats)
            reference = export_reference(input_directory)
            for job in jobs["four concurrent jobs"][: len(JOB_SEEDS)]:
                run_command("fetch", job["job_id"], config=config_path, output_directory=output_directory)
                output = read_output(output_directory)
                violations += check_output(output, workload.row_count, workload.k)
                violations += check_accuracy(output, reference, DEFAULT_EPSILON)

    digests = {job["parameters"]["seed"]: job["result"]["digest"] for job in jobs["undisturbed"]}
    for name, scenario_jobs in jobs.items():
        for job in scenario_jobs:
            if (digest := job["result"]["digest"]) != (expected := digests[job["parameters"]["seed"]]):
                violations.append(f"{name}: job_id={job['job_id']} has digest={digest}, expected {expected}")
    print_scenarios(jobs)
    print("\n".join(f"FAILED: {violation}" for violation in violations) or "all checks passed")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
