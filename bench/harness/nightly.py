"""Runs and checks a generated workload's first night: bench/nightly. The last line is the job time."""

import argparse
import sys
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from harness.evaluation import MAX_COST_RATIO, MAX_LLOYD_GAIN, check_output
from harness.native import find_nearest
from harness.node_fault import ROLES, STEPS, NodeCrash, run_job_with_crash
from harness.product import DEFAULT_EPSILON, JobOutput, run_job
from harness.roofline import Hardware, compute_roofline
from harness.workload import ReferenceSample, Workload, export_reference

EMULATOR_TOLERANCE = 0.001
# Caps on entries of report.json at k = 5,000, 800 sites, equal region shares and the default epsilon.
K, SITE_COUNT, EQUAL_SHARES = 5_000, 800, "25,25,25,25"
SEEDING_CAPS = {("seeding", "round_count"): 40, ("seeding", "site_request_count"): 10_000}
BYTE_CAP_KEYS = (("bytes", "cross_region"), ("bytes", "total"), ("budget", "cross_region"), ("budget", "total"))
BYTE_CAPS = {"nightly": (180e6, 3e9, 900e6, 5e9), "embeddings": (270e6, 3e9, 900e6, 5e9)}


def print_steps(report: dict[str, Any], roofline: dict[str, float]) -> None:
    print(
        f"\n{'step':<16}{'start, s':>10}{'end, s':>10}{'roofline, s':>13}{'all links, MB':>16}{'cross-region, MB':>18}"
    )
    for step in report["steps"]:
        total, cross_region = 0, 0
        for link in (link for link in report["links"] if link["step"] == step["step"]):
            size_bytes = link["downstream_bytes"] + link["upstream_bytes"]
            total += size_bytes
            cross_region += size_bytes * link["is_cross_region"]
        print(
            f"{step['step']:<16}{step['start_seconds']:>10.2f}{step['end_seconds']:>10.2f}"
            f"{roofline[step['step']]:>13.2f}{total / 1e6:>16.2f}{cross_region / 1e6:>18.2f}"
        )


def check_traffic(report: dict[str, Any], workload: Workload, epsilon: float, has_fault: bool) -> list[str]:
    """Prints the byte and request counts, and returns the violations."""
    violations = []
    print()
    for key in ("total", "cross_region"):
        actual, expected, budget = report["bytes"][key], report["emulator"][key], report["budget"][key]
        print(f"bytes.{key}: {actual / 1e6:,.2f} MB (emulator {expected / 1e6:,.2f}, budget {budget / 1e6:,.2f})")
        if has_fault:
            # A failed call is charged for bytes that may not have been sent.
            if not expected <= actual <= budget:
                violations.append(f"bytes.{key}={actual}, expected from emulator.{key}={expected} to budget={budget}")
        elif abs(actual - expected) > EMULATOR_TOLERANCE * expected:
            violations.append(f"bytes.{key}={actual}, expected emulator.{key}={expected} within 0.1%")
    print("seeding: {round_count} rounds, {site_request_count:,} site requests".format(**report["seeding"]))

    if (workload.k, workload.site_count, workload.dimension) == (K, SITE_COUNT, 256) and epsilon >= DEFAULT_EPSILON:
        caps = SEEDING_CAPS | dict(zip(BYTE_CAP_KEYS, BYTE_CAPS[workload.name], strict=True))
        if workload.region_shares != EQUAL_SHARES:
            del caps["bytes", "cross_region"]
        for (group, key), cap in caps.items():
            if report[group][key] > cap:
                violations.append(f"{group}.{key}={report[group][key]:,}, expected at most {cap:,.0f}")
    return violations


def check_accuracy(output: JobOutput, reference: ReferenceSample, epsilon: float) -> list[str]:
    """Prints the estimates, each with its standard error, and returns the violations."""
    violations = []
    print(f"\nchecked on {reference.sample_row_count:,} sampled rows and all {reference.outlier_count:,} outliers")
    job = reference.measure_costs(output.centers)
    center_sets = {
        "the job's centers": job,
        reference.baseline_name: reference.baseline,
        "every tenth of the job's centers": reference.measure_costs(output.centers[::10]),
    }
    for name, sample in center_sets.items():
        costs = find_nearest(output.points, np.ascontiguousarray(sample.centers, np.float64))[1]
        error = reference.estimate_coreset_error(float(costs @ output.weights), sample)
        print(f"coreset error on {name}: {error.value:+.2%} ± {error.standard_error:.2%}")
        if not abs(error.value) <= epsilon:
            violations.append(f"coreset error={error.value:+.4f} on {name}, expected at most epsilon={epsilon}")
    ratio, gain = reference.estimate_cost_ratio(job), reference.estimate_lloyd_gain(job)
    print(f"centers' cost over {reference.baseline_name}': {ratio.value:.4f} ± {ratio.standard_error:.4f}")
    print(f"gain of moving the centers to their means: {gain:.2%}")
    if not ratio.value <= MAX_COST_RATIO:
        violations.append(f"centers' cost={ratio.value:.4f} of the baseline, expected at most {MAX_COST_RATIO}")
    if not gain < MAX_LLOYD_GAIN:
        violations.append(f"moving the centers to their means gains {gain:.4f}, expected under {MAX_LLOYD_GAIN}")
    return violations


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="bench/nightly", description="Runs one job on the programs in build/bin. Exits with 1 if a check fails."
    )
    Workload.add_arguments(parser)
    parser.add_argument("--epsilon", type=float, default=DEFAULT_EPSILON)
    parser.add_argument("--output-directory", type=Path, help="keeps the job's output")
    parser.add_argument("--kill", choices=ROLES, help="the node that gets SIGKILL")
    parser.add_argument("--kill-in", choices=STEPS, default="sample", help="the step at whose start it does")
    parser.add_argument("--kill-delay", type=float, default=0, help="seconds from that start to the signal")
    arguments = parser.parse_args()
    workload = Workload.from_arguments(arguments)
    print(f"{workload}, epsilon {arguments.epsilon}", flush=True)

    with TemporaryDirectory(prefix="coreset-nightly-") as directory:
        input_directory = Path(directory) / "input"
        workload.generate_input(input_directory)
        crash = NodeCrash(arguments.kill, arguments.kill_in, arguments.kill_delay)
        run_workload = partial(run_job_with_crash, crash=crash) if arguments.kill else run_job
        output = run_workload(
            input_directory,
            arguments.output_directory or Path(directory) / "output",
            k=workload.k,
            epsilon=arguments.epsilon,
            seed=workload.seed,
            link_mbit=workload.link_mbit,
            link_rtt_ms=workload.link_rtt_ms,
        )
        reference = export_reference(input_directory)

    report = output.report
    roofline = compute_roofline(report, Hardware(workload.link_mbit, workload.link_rtt_ms))
    print_steps(report, roofline)
    violations = check_output(output, workload.row_count, workload.k)
    violations += check_traffic(report, workload, arguments.epsilon, has_fault=bool(arguments.kill))
    print(f"coreset: {len(output.points):,} rows, weight sum {output.weights.sum():,.3f}")
    print(f"digest: {report['digest']}")
    violations += check_accuracy(output, reference, arguments.epsilon)
    print()
    print("\n".join(f"FAILED: {violation}" for violation in violations) or "all checks passed")
    for role, size_bytes in report.get("peak_memory_bytes", {}).items():
        print(f"peak memory, {role}: {size_bytes / 2**20:,.0f} MiB")
    print(f"ingest time: {report['ingest_seconds']:.2f} s")
    print(f"roofline: {roofline['job']:.2f} s")
    print(f"job time: {report['job_seconds']:.2f} s")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
