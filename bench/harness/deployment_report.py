"""Checks the nights that ran on a deployment: bench/check-deployment."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path
from statistics import mean
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from harness.commands import run_command
from harness.deployment import Host
from harness.deployment_night import COMMAND_NAMES, Night
from harness.deployment_plan import Node, Plan
from harness.job_fetch import fetch_output
from harness.night_report import check_night, format_table
from harness.nightly import print_steps
from harness.phase_table import HostTimeline, build_phase_table
from harness.product import JobOutput
from harness.roofline import Hardware, compute_roofline
from harness.windows import Window
from harness.workload import export_reference

# The hardware of the `full` workload, for the roofline.
LINK_MBIT, LINK_RTT_MS, SERVER_CORE_COUNT, SITE_DISK_BYTES_PER_SECOND = 20, 150, 8, 125 * 2**20


MonitorRecords = list[dict[str, Any]]  # One host's output of `bench/deploy monitor`.


def describe_operation(operation: dict[str, Any]) -> dict[str, Any]:
    """Returns the report of a job with one step. The requests of an operation have no job ID."""
    seconds = (operation["finish_unix_ms"] - operation["submit_unix_ms"]) / 1000
    return operation | {
        "job_id": "",
        "steps": [{"step": operation["kind"], "start_seconds": 0, "end_seconds": seconds}],
    }


def print_usage(report: dict[str, Any], nodes: list[Node], monitors: list[MonitorRecords]) -> None:
    """Prints the kernel's counters over the command's duration, which must have had no other and no restart."""
    start_time, end_time = report["submit_unix_ms"] / 1000, report["finish_unix_ms"] / 1000
    received_bytes: Counter[str] = Counter()
    cpu_seconds, peak_bytes = {}, {}
    timelines = []
    for host_records in monitors:
        # One more record on each side, so the counters include up to a record interval of the adjacent commands.
        first, last = np.searchsorted([record["unix_seconds"] for record in host_records], (start_time, end_time))
        records = host_records[max(0, first - 1) : last + 1]
        timelines.append(HostTimeline.from_records(records, report))
        received_bytes += Counter(records[-1]["received_bytes"]) - Counter(records[0]["received_bytes"])
        for name, (final_cpu_seconds, _) in records[-1]["usages"].items():
            cpu_seconds[name] = final_cpu_seconds - records[0]["usages"].get(name, (0, 0))[0]
            peak_bytes[name] = max(record["usages"].get(name, (0, 0))[1] for record in records)

    relays = [node for node in nodes if node.role == "relay"]
    remote_links = [f"relay-{index}" for index, relay in enumerate(relays) if relay.region != nodes[0].region]
    kernel_bytes = {"total": received_bytes.total(), "cross_region": sum(received_bytes[key] for key in remote_links)}
    for key, size_bytes in kernel_bytes.items():
        reported = f", reported {report['bytes'][key]:,}, budget {report['budget'][key]:,}" if "bytes" in report else ""
        print(f"bytes.{key}: kernel {size_bytes:,}{reported}")
    for role in ("site", "relay", "coordinator"):
        names = [node.name for node in nodes if node.role == role]
        seconds = [cpu_seconds[name] for name in names]
        print(
            f"{role}: CPU {max(seconds):.1f} s largest, {mean(seconds):.1f} s mean; "
            f"anonymous memory {max(peak_bytes[name] for name in names) / 2**20:,.0f} MiB"
        )
    print("", *format_table(build_phase_table(report, nodes, timelines, remote_links, LINK_MBIT)), sep="\n")


def fetch_night(host: Host, name: str) -> JobOutput:
    """Keeps the night's report and centers in the state directory."""
    job_id = Night.read_file(host.directory, name).outputs["submit"]["job_id"]
    output = fetch_output(host.config_path, job_id)
    (host.directory / f"report-{name}.json").write_text(json.dumps(output.report))
    np.save(host.directory / f"centers-{job_id}.npy", output.centers)
    return output


def check_deployed_night(host: Host, name: str) -> tuple[dict[str, str], list[str]]:
    night, previous_centers = Night.read_file(host.directory, name), None
    if night.previous_name:
        previous_job_id = Night.read_file(host.directory, night.previous_name).outputs["submit"]["job_id"]
        if not (centers_path := host.directory / f"centers-{previous_job_id}.npy").exists():
            fetch_night(host, night.previous_name)
        previous_centers = np.load(centers_path)
    output = fetch_night(host, name)
    with TemporaryDirectory(dir=host.directory) as directory:
        options = host.plan.generate_options | Window(night.first_day).get_generate_options()
        run_command("generate", on_read=True, output_directory=directory, **options)
        reference = export_reference(Path(directory))
    site_count, relay_count = (len(host.plan.list_nodes(role)) for role in ("site", "relay"))
    core_counts = site_count, SERVER_CORE_COUNT * relay_count, SERVER_CORE_COUNT
    hardware = Hardware(LINK_MBIT, LINK_RTT_MS, *core_counts, SITE_DISK_BYTES_PER_SECOND * site_count)
    roofline = compute_roofline(output.report, hardware)
    print_steps(output.report, roofline)
    cells, violations = check_night(output, reference, previous_centers)
    cells = {"Night": name, "Roofline, s": f"{roofline['job']:.2f}"} | cells
    for command_name in COMMAND_NAMES:
        command_output = night.outputs.get(command_name)
        cells[f"{command_name}, s"] = f"{command_output['command_seconds']:.2f}" if command_output else ""
    return cells, violations + night.check_label_counts()


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/check-deployment", description="Exits with 1 if a check fails.")
    parser.add_argument("directory", type=Path, help="the state directory of `bench/deploy night`")
    parser.add_argument("names", nargs="+", help="of the nights")
    parser.add_argument(
        "--monitors", type=Path, nargs="+", help="every host's `monitor` output; reports usage instead of accuracy"
    )
    arguments = parser.parse_args()
    table_rows, violations = [], []
    monitors = [list(map(json.loads, path.read_text().splitlines())) for path in arguments.monitors or ()]
    for name in arguments.names:
        print(f"\n== night {name}", flush=True)
        if monitors:
            for command_name, output in Night.read_file(arguments.directory, name).outputs.items():
                print(f"\n{command_name}: {output['command_seconds']:.2f} s")
                report = output if "job_id" in output else describe_operation(output)
                print_usage(report, Plan.read_file(arguments.directory).nodes, monitors)
        else:
            cells, night_violations = check_deployed_night(Host.read_state(arguments.directory.absolute()), name)
            table_rows.append(cells)
            violations += [f"night {name}: {violation}" for violation in night_violations]
    if table_rows:
        print("", *format_table(table_rows), "", sep="\n")
        print("\n".join(f"FAILED: {violation}" for violation in violations) or "all checks passed")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
