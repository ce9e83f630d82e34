"""Measures the CPU time of the sites during a job, and of ingesting flat and Parquet files: bench/site."""

import argparse
import itertools
import json
import os
import resource
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from harness.arrays import get_thread_count
from harness.commands import run_command, start_cluster
from harness.workload import Workload

POLL_INTERVAL_SECONDS = 0.1

# 128 MiB of rows, as Spark writes them.
ROW_GROUP_SIZE = 1 << 17
# PyArrow's defaults are Snappy and a dictionary, which makes a file of random floats in columns half as large again.
PARQUET_OPTIONS: dict[str, dict[str, Any]] = {
    "plain": {"compression": "none", "use_dictionary": False},
    "snappy": {"compression": "snappy", "use_dictionary": False},
    "zstd": {"compression": "zstd", "use_dictionary": False},
    "defaults": {},
}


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


def write_parquet(rows: NDArray[np.float32], path: Path, layout: str, encoding: str) -> None:
    with ExitStack() as stack:
        writer = None
        for first_row in range(0, len(rows), ROW_GROUP_SIZE):
            group = np.array(rows[first_row : first_row + ROW_GROUP_SIZE], order="C" if layout == "list" else "F")
            columns = {"id": np.arange(first_row, first_row + len(group))}
            if layout == "list":
                columns["embedding"] = pa.FixedSizeListArray.from_arrays(group.ravel(), group.shape[1])
            else:
                columns |= {f"f{index}": column for index, column in enumerate(group.T)}
            table = pa.table(columns)
            writer = writer or stack.enter_context(pq.ParquetWriter(path, table.schema, **PARQUET_OPTIONS[encoding]))
            writer.write_table(table)


def measure_ingest(row_count: int, directory: Path, repeat_count: int) -> dict[str, float]:
    """Returns the median GB of float32 rows per CPU second of `coreset ingest`, on one core and a cached file."""
    input_directory = directory / "flat"
    run_command(
        "generate", workload="nightly", rows=row_count, sites=1, region_shares=1, output_directory=input_directory
    )
    flat_path, parquet_path = next(input_directory.glob("*/*/rows.npy")), directory / "rows.parquet"
    rows = np.load(flat_path, mmap_mode="r")
    rates: dict[str, float] = {}

    def measure_rate(name: str, path: Path, **options: Any) -> None:
        seconds = []
        for _ in range(repeat_count):
            with (
                TemporaryDirectory(dir=directory) as cluster_directory,
                start_cluster(Path(cluster_directory), sites=1) as cluster,
            ):
                site = next(node["name"] for node in cluster["nodes"] if node["role"] == "site")
                cores = os.sched_getaffinity(0)
                os.sched_setaffinity(0, {max(cores)})
                start_seconds = get_child_cpu_seconds()
                run_command("ingest", path, config=cluster["config"], site=site, **options)
                seconds.append(get_child_cpu_seconds() - start_seconds)
                os.sched_setaffinity(0, cores)
            print(f"ingest, {name}: {rows.nbytes / 1e9 / seconds[-1]:.2f} GB per CPU second", flush=True)
        rates[name] = rows.nbytes / 1e9 / statistics.median(seconds)

    measure_rate("flat file, registered", flat_path, register=True)
    measure_rate("flat file, copied", flat_path)
    for layout, encoding in itertools.product(("list", "columns"), PARQUET_OPTIONS):
        write_parquet(rows, parquet_path, layout, encoding)
        measure_rate(f"Parquet {layout}, {encoding}, registered", parquet_path, register=True, id_column="id")
    return rates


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
        lines += [f"ingest, {mode}: {rate:.2f} GB/s per core" for mode, rate in rates.items()]
    if arguments.only != "ingest":
        print(workload, flush=True)
        with TemporaryDirectory(prefix="coreset-site-") as directory:
            scan_seconds, job_seconds = measure_job(workload, Path(directory), arguments.repeats)
        lines.append(f"site work, seeding and counting: {workload.row_count / 1e6 / scan_seconds:.2f}M rows/s per core")
        lines.append(f"site work, whole job: {workload.row_count / 1e6 / job_seconds:.2f}M rows/s per core")
    print("", *lines, sep="\n")


if __name__ == "__main__":
    main()
