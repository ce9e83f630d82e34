"""Runs and checks a sequence of nights on one local cluster: bench/nights."""

import argparse
import json
import sys
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pyarrow.parquet

from harness.arrays import FloatArray
from harness.baseline import fit_centers
from harness.commands import start_cluster
from harness.night_report import check_night, format_table
from harness.night_runner import NightRunner
from harness.nightly import print_steps
from harness.product import DEFAULT_EPSILON
from harness.roofline import Hardware, compute_roofline
from harness.windows import WINDOW_DAY_COUNT, SitePartitions, Window, generate_window, list_partitions
from harness.workload import MEMORY_LIMITS_MIB, ReferenceSample, Workload, export_reference

NIGHT_KINDS = ("ordinary", "quarter", "rewritten", "upsert", "unchanged")
DEFAULT_NIGHTS = [*["ordinary"] * 6, "quarter", "upsert", "rewritten"]


def list_windows(kinds: list[str], day_count: int) -> Iterator[tuple[str, Window]]:
    """Yields the first night, and then one night per entry of `kinds`."""
    new_day_counts = {"ordinary": 1, "quarter": max(1, day_count // 4), "rewritten": day_count}
    window = Window()
    yield "first", window
    for kind in kinds:
        window = Window(window.first_day + new_day_counts.get(kind, 0), window.revision ^ (kind == "upsert"))
        yield kind, window


def select_window(input_directory: Path, first_day: int, day_count: int) -> SitePartitions:
    """Selects consecutive partition names from INPUT/REGION/SITE/KEY=VALUE."""
    partitions = list_partitions(input_directory)
    names = sorted({path.name for paths in partitions.values() for path in paths})
    if len(names) < first_day + day_count:
        raise ValueError(f"{input_directory} has {len(names)} partition names, expected {first_day + day_count}")
    selected_names = set(names[first_day : first_day + day_count])
    return {site: [path for path in paths if path.name in selected_names] for site, paths in partitions.items()}


def read_partitions(partitions: SitePartitions) -> FloatArray:
    """Reads .npy files, and Parquet files whose columns are all features, as numbers or lists."""

    def read_file(path: Path) -> FloatArray:
        if path.suffix == ".npy":
            return np.asarray(np.load(path, mmap_mode="r"))
        return np.column_stack([np.stack(column.to_numpy()) for column in pyarrow.parquet.ParquetFile(path).read()])

    paths = (path for directories in partitions.values() for item in directories for path in sorted(item.rglob("*")))
    return np.concatenate([read_file(path) for path in paths if path.suffix in (".npy", ".parquet")], dtype=np.float32)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/nights", description="Exits with 1 if a check fails.")
    Workload.add_arguments(parser)
    parser.add_argument("--epsilon", type=float, default=DEFAULT_EPSILON)
    parser.add_argument("--nights", nargs="*", choices=NIGHT_KINDS, help="those after the first night")
    parser.add_argument("--input-directory", type=Path, help="files in REGION/SITE/KEY=VALUE/, instead of a workload")
    parser.add_argument("--window-days", type=int, default=WINDOW_DAY_COUNT, help="for --input-directory")
    parser.add_argument("--report-directory", type=Path, help="keeps each night's report")
    parser.add_argument("--threads", type=int, help="of each node")
    parser.add_argument(
        "--no-memory-limits", dest="limits_memory", action="store_false", help="ignores the workload's limits"
    )
    arguments = parser.parse_args()
    if arguments.nights is None:
        arguments.nights = [kind for kind in DEFAULT_NIGHTS if kind != "upsert" or not arguments.input_directory]
    if arguments.input_directory and (not arguments.k or "upsert" in arguments.nights):
        parser.error("--input-directory requires --k, and has no `upsert` night")
    if not arguments.input_directory and arguments.window_days != WINDOW_DAY_COUNT:
        parser.error("--window-days requires --input-directory")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    workload = Workload.from_arguments(arguments)
    print(arguments.input_directory or workload, flush=True)
    table_rows, violations, previous = [], [], None
    with TemporaryDirectory(prefix="coreset-nights-") as directory:
        input_directory, layout_directory = Path(directory, "input"), Path(directory, "layout")
        if not arguments.input_directory:
            workload.generate_input(layout_directory)

        def prepare_window(window: Window) -> tuple[SitePartitions, ReferenceSample]:
            if not arguments.input_directory:
                partitions = generate_window(input_directory, window, workload.get_generate_options())
                return partitions, export_reference(input_directory)
            partitions = select_window(arguments.input_directory, window.first_day, arguments.window_days)
            rows = read_partitions(partitions)
            centers = fit_centers(rows, None, workload.k, np.random.default_rng(workload.seed))
            return partitions, ReferenceSample(rows, len(rows), rows[:0], centers, "the baseline's centers")

        job_options = {"k": workload.k, "epsilon": arguments.epsilon, "seed": workload.seed}
        runner = NightRunner(Path(directory, "cluster"), job_options)
        options = {"link_mbit": workload.link_mbit, "link_rtt_ms": workload.link_rtt_ms, "threads": arguments.threads}
        options |= MEMORY_LIMITS_MIB.get(workload.name, {}) if arguments.limits_memory else {}
        with start_cluster(runner.cluster_directory, layout=arguments.input_directory or layout_directory, **options):
            for number, (kind, window) in enumerate(list_windows(arguments.nights, arguments.window_days), 1):
                name = f"{number}-{kind}"
                print(f"\n== night {name}", flush=True)
                partitions, reference = prepare_window(window)
                output = runner.run_night(partitions, previous)
                if arguments.report_directory:
                    arguments.report_directory.mkdir(parents=True, exist_ok=True)
                    (arguments.report_directory / f"{name}.json").write_text(json.dumps(output.report))
                roofline = compute_roofline(output.report, Hardware(workload.link_mbit, workload.link_rtt_ms))
                print_steps(output.report, roofline)
                cells, night_violations = check_night(output, reference, previous.centers if previous else None)
                table_rows.append({"Night": name, "Roofline, s": f"{roofline['job']:.2f}"} | cells)
                violations += [f"night {name}: {violation}" for violation in night_violations]
                previous = output
    print("", *format_table(table_rows), "", sep="\n")
    print("\n".join(f"FAILED: {violation}" for violation in violations) or "all checks passed")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
