"""Times each command of docs/nightly.md on one local cluster: bench/whole-nights."""

import argparse
import json
import os
import time
from collections import defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from harness.commands import run_command, start_cluster
from harness.night_report import format_table
from harness.windows import Window, generate_window, ingest_window
from harness.workload import Workload


def read_cpu_seconds(process_id: int) -> float:
    """Includes the children that have ended, in which a site runs its operations."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def read_counters(cluster_directory: Path) -> dict[str, float]:
    """Returns the cluster's totals by column title."""
    status = json.loads(run_command("cluster", "status", directory=cluster_directory, json=True))
    megabytes = (status["bytes"]["cross_region"] + status["site_api_bytes"]["cross_region"]) / 1e6
    counters = defaultdict(float, {"Between regions, MB": megabytes})
    for node in status["nodes"]:
        counters[f"{node['role'].capitalize()} CPU s"] += read_cpu_seconds(node["process_id"])
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/whole-nights", description="Checks no result; bench/nights does.")
    Workload.add_arguments(parser)
    parser.add_argument("--nights", type=int, default=3, help="after the first window, which local commands ingest")
    parser.add_argument("--no-jobs", dest="runs_jobs", action="store_false", help="only ingests and drops")
    arguments = parser.parse_args()
    workload = Workload.from_arguments(arguments)
    print(workload, flush=True)
    table_rows = []
    with TemporaryDirectory(prefix="coreset-whole-nights-") as name:
        directory = Path(name)
        cluster_directory, site_root = directory / "cluster", directory / "input" / "revision-0"
        config_path = cluster_directory / "cluster.toml"

        def time_command(night: int, command: str, *values: object, **options: Any) -> Any:
            start_counters, start_time = read_counters(cluster_directory), time.monotonic()
            reply = json.loads(run_command(command, *values, config=config_path, json=True, **options))
            cells = {"Night": str(night), "Command": command, "Time, s": f"{time.monotonic() - start_time:.2f}"}
            counters = read_counters(cluster_directory)
            table_rows.append(cells | {title: f"{counters[title] - start_counters[title]:.2f}" for title in counters})
            return reply

        partitions = generate_window(directory / "input", Window(), workload.get_generate_options())
        links = {"link_mbit": workload.link_mbit, "link_rtt_ms": workload.link_rtt_ms}
        with start_cluster(cluster_directory, layout=site_root, input_root=site_root, output_root=directory, **links):
            ingest_window(config_path, partitions, sites_per_core=4)
            for night in range(1, arguments.nights + 1):
                partitions = generate_window(directory / "input", Window(night), workload.get_generate_options())
                days = [path.name.partition("=")[2] for path in next(iter(partitions.values()))]
                time_command(night, "ingest", f"{site_root}/{{site}}/dt={days[-1]}", all_sites=True, register=True)
                if arguments.runs_jobs:
                    bounds = {"first_partition": days[0], "last_partition": days[-1]}
                    job = time_command(night, "submit", k=workload.k, series="nightly", wait=True, **bounds)
                    previous_id = job["parameters"].get("warm_start_job_id")
                    labels = time_command(night, "assign", job["job_id"], compare_with=previous_id)
                    output = f"{directory}/labels/{days[-1]}/{{site}}.parquet"
                    time_command(night, "export-labels", labels["job_id"], all_sites=True, output=output)
                time_command(night, "drop-partition", all_sites=True, before=days[0])
    print(*format_table(table_rows), sep="\n")


if __name__ == "__main__":
    main()
