"""Measures the CPU time of the sites during a job, and of ingesting a flat file: bench/site."""

import argparse
import json
import os
import resource
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from harness.arrays import get_thread_count
from harness.commands import run_command, start_cluster
from harness.workload import Workload

POLL_INTERVAL_SECONDS = 0.1


def read_cpu_seconds(process_id: int) -> float:
    """Returns the user and system time of all threads of a process."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_job(workload: Workload, directory: Path, repeat_count: int) -> tuple[float, float]:
    """Returns the median CPU seconds of all sites: until the end of the count step, and in the whole job."""
    input_directory = directory / "input"
    workload.generate_input(input_directory)
    link = {"link_mbit": workload.link_mbit, "link_rtt_ms": workload.link_rtt_ms}
    scan_times, job_times = [], []
    with start_cluster(directory / "job-cluster", layout=input_directory, **link) as cluster:
        sites = [node for node in cluster["nodes"] if node["role"] == "site"]
        config = cluster["config"]

        def ingest_site(name: str) -> None:
            run_command("ingest", input_directory / name / "rows.synthetic", config=config, site=name)

        def sample_cpu_time() -> tuple[float, float]:
            return time.time(), sum(read_cpu_seconds(site["process_id"]) for site in sites)

        with ThreadPoolExecutor(get_thread_count()) as executor:
            list(executor.map(ingest_site, (site["name"] for site in sites)))
        for _ in range(repeat_count):
            samples = [sample_cpu_time()]
            with ThreadPoolExecutor(1) as executor:
                submission = executor.submit(
                    run_command, "submit", config=config, k=workload.k, seed=workload.seed, wait=True, json=True
                )
                while not submission.done():
                    time.sleep(POLL_INTERVAL_SECONDS)
                    samples.append(sample_cpu_time())
            job = json.loads(submission.result())
            count_end_seconds = max(step["end_seconds"] for step in job["steps"] if step["step"] == "count")
            unix_times, cpu_times = np.transpose(samples)
            cpu_times -= cpu_times[0]
            scan_times.append(float(np.interp(job["submit_unix_ms"] / 1000 + count_end_seconds, unix_times, cpu_times)))
            job_times.append(float(cpu_times[-1]))
            print(f"site CPU time: {scan_times[-1]:.2f} s until counted, {job_times[-1]:.2f} s in all", flush=True)
    return statistics.median(scan_times), statistics.median(job_times)


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_ingest(row_count: int, directory: Path, repeat_count: int) -> dict[str, float]:
    """Returns the median GB per CPU second of `coreset ingest` on one core and a cached .npy file, by storage mode."""
    input_directory = directory / "flat"
    run_command(
        "generate", workload="nightly", rows=row_count, sites=1, region_shares=1, output_directory=input_directory
    )
    path = next(input_directory.glob("*/*/rows.npy"))
    rates: dict[str, list[float]] = {"registered": [], "copied": []}
    with start_cluster(directory / "ingest-cluster", sites=1) as cluster:
        site = next(node["name"] for node in cluster["nodes"] if node["role"] == "site")
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, {max(cores)})
        for repeat in range(repeat_count):
            for mode, mode_rates in rates.items():
                start_seconds = get_child_cpu_seconds()
                options: dict[str, Any] = {"dataset": f"{mode}-{repeat}", "register": mode == "registered" or None}
                run_command("ingest", path, config=cluster["config"], site=site, **options)
                mode_rates.append(path.stat().st_size / 1e9 / (get_child_cpu_seconds() - start_seconds))
                print(f"ingest, {mode}: {mode_rates[-1]:.2f} GB per CPU second", flush=True)
        os.sched_setaffinity(0, cores)
    return {mode: statistics.median(mode_rates) for mode, mode_rates in rates.items()}


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="bench/site",
        description="Prints the sites' rates per core, from the CPU time of the programs in build/bin.",
    )
    Workload.add_arguments(parser)
    parser.add_argument("--ingest-rows", type=int, default=4_000_000, help="rows of 1 KiB in the flat file")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each measurement; the median is reported")
    parser.add_argument("--only", choices=("job", "ingest"), help="skips the other measurement")
    arguments = parser.parse_args()
    workload = Workload.from_arguments(arguments)
    lines = []
    if arguments.only != "job":
        with TemporaryDirectory(prefix="coreset-site-") as directory:
            rates = measure_ingest(arguments.ingest_rows, Path(directory), arguments.repeats)
        lines += [f"flat-file ingest, {mode}: {rate:.2f} GB/s per core" for mode, rate in rates.items()]
    if arguments.only != "ingest":
        print(workload, flush=True)
        with TemporaryDirectory(prefix="coreset-site-") as directory:
            scan_seconds, job_seconds = measure_job(workload, Path(directory), arguments.repeats)
        lines.append(f"site work, seeding and counting: {workload.row_count / 1e6 / scan_seconds:.2f}M rows/s per core")
        lines.append(f"site work, whole job: {workload.row_count / 1e6 / job_seconds:.2f}M rows/s per core")
    print("", *lines, sep="\n")


if __name__ == "__main__":
    main()
