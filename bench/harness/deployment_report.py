"""Checks a job that ran on a deployment: bench/check-deployment."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path
from statistics import mean
from typing import Any

from harness.deployment import Node, read_nodes
from harness.evaluation import check_output
from harness.nightly import check_accuracy
from harness.product import read_output
from harness.workload import ReferenceSample

# Longer than a monitor's record interval, and shorter than the delay before a done job's release message.
SETTLING_SECONDS = 1.5


def print_usage(report: dict[str, Any], nodes: list[Node], monitor_paths: list[Path]) -> None:
    """Prints the kernel's counters over the job's duration, which must have had no other job and no restart."""
    start_time, end_time = report["submit_unix_ms"] / 1000, report["finish_unix_ms"] / 1000 + SETTLING_SECONDS
    received_bytes: Counter[str] = Counter()
    cpu_seconds, peak_bytes = {}, {}
    for path in monitor_paths:
        records = [json.loads(line) for line in path.read_text().splitlines()]
        records = [record for record in records if record["unix_seconds"] < end_time]
        records = records[sum(record["unix_seconds"] < start_time for record in records) - 1 :]
        received_bytes += Counter(records[-1]["received_bytes"]) - Counter(records[0]["received_bytes"])
        for name, (final_cpu_seconds, _) in records[-1]["usages"].items():
            cpu_seconds[name] = final_cpu_seconds - records[0]["usages"][name][0]
            peak_bytes[name] = max(record["usages"][name][1] for record in records)

    relays = [node for node in nodes if node.role == "relay"]
    remote_links = [f"relay-{index}" for index, relay in enumerate(relays) if relay.region != nodes[0].region]
    kernel_bytes = {"total": received_bytes.total(), "cross_region": sum(received_bytes[key] for key in remote_links)}
    print()
    for key, size_bytes in kernel_bytes.items():
        print(f"bytes.{key}: {report['bytes'][key]:,} (kernel {size_bytes:,}, budget {report['budget'][key]:,})")
    for role in ("site", "relay", "coordinator"):
        names = [node.name for node in nodes if node.role == role]
        seconds = [cpu_seconds[name] for name in names]
        print(
            f"{role}: CPU {max(seconds):.1f} s largest, {mean(seconds):.1f} s mean; "
            f"anonymous memory {max(peak_bytes[name] for name in names) / 2**20:,.0f} MiB"
        )


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/check-deployment", description="Exits with 1 if a check fails.")
    parser.add_argument("directory", type=Path, help="of `bench/deploy plan`")
    parser.add_argument("output_directory", type=Path, help="written by `coreset fetch`")
    parser.add_argument(
        "--monitors", type=Path, nargs="+", help="every host's `monitor` output; reports usage instead of accuracy"
    )
    arguments = parser.parse_args()
    nodes = read_nodes(arguments.directory)
    report = json.loads((arguments.output_directory / "report.json").read_text())
    for step in report["steps"]:
        print("{step:<10}{start_seconds:>8.1f}{end_seconds:>8.1f}".format(**step))
    print(f"job time: {report['job_seconds']:.2f} s")
    if arguments.monitors:
        print_usage(report, nodes, arguments.monitors)
        return
    output, parameters = read_output(arguments.output_directory), report["parameters"]
    violations = check_output(output, sum(node.row_count for node in nodes), parameters["k"])
    print(f"coreset: {len(output.points):,} rows, weight sum {output.weights.sum():,.3f}")
    reference = ReferenceSample(arguments.directory / "input", parameters["seed"])
    violations += check_accuracy(output, reference, parameters["epsilon"])
    print("\n".join(f"FAILED: {violation}" for violation in violations) or "all checks passed")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
