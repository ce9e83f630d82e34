"""Runs the suites of docs/accuracy.md and prints their tables: bench/accuracy OUTPUT_DIRECTORY."""

import argparse
import json
import re
import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from harness.accuracy_case import Case, measure_case
from harness.accuracy_suites import DEFAULT_SEED, SUITES, Table

Results = dict[Case, dict[str, Any]]


def load_or_measure(output_directory: Path, case: Case) -> dict[str, Any]:
    path = output_directory / f"{case.name}.json"
    if not path.exists():
        path.write_text(json.dumps(measure_case(case)))
    result: dict[str, Any] = json.loads(path.read_text())
    return result


def divide_cases(cases: list[Case], shard_count: int) -> list[list[Case]]:
    """Returns shards of about equal work, each with its longest case first."""
    shards: list[list[Case]] = [[] for _ in range(shard_count)]
    for case in sorted(cases, key=lambda case: (-case.estimate_work(), case.name)):
        min(shards, key=lambda shard: sum(map(Case.estimate_work, shard))).append(case)
    return shards


def format_table(table: Table, results: Results) -> Iterator[str]:
    """Yields Markdown lines. A cell is blank unless all its jobs were run and are done."""

    def format_maximum(cases: list[Case], key: str, specification: str) -> str:
        values = [results[case][key] for case in cases if key in results.get(case, {})]
        return format(max(values), specification) if len(values) == len(cases) else ""

    header = [*table.header, "Cost ratio", "Lloyd gain"]
    yield f"| {' | '.join(header)} |"
    yield "|---" * len(header) + "|"
    for row in table.rows:
        errors = [format_maximum([case], "max_error", ".2%") for case in row.cases]
        maxima = [format_maximum(row.cases, "cost_ratio", ".4f"), format_maximum(row.cases, "lloyd_gain", ".2%")]
        yield f"| {' | '.join([*row.labels, *errors, *maxima])} |"


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/accuracy", description="Exits with 1 on a violation.")
    parser.add_argument("output_directory", type=Path, help="gets a file per case; existing files are not recomputed")
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES), help="all by default")
    parser.add_argument("--seed", type=int, default=DEFAULT_SEED, help="of the data, the jobs and the checks")
    parser.add_argument("--filter", default="", help="a regular expression that selects cases by file name")
    parser.add_argument("--shard-count", type=int, default=1, help="divides the cases, for example among machines")
    parser.add_argument("--shard-index", type=int, default=0, help="the zero-based shard to run")
    parser.add_argument("--workers", type=int, default=1, help="processes, each with OMP_NUM_THREADS threads")
    arguments = parser.parse_args()
    if not 0 <= arguments.shard_index < arguments.shard_count:
        parser.error(f"shard_index={arguments.shard_index}, expected 0 to {arguments.shard_count - 1}")
    tables = {name: SUITES[name](arguments.seed) for name in arguments.suites}
    all_cases = {case for table in tables.values() for row in table.rows for case in row.cases}
    selected_cases = [case for case in all_cases if re.search(arguments.filter, case.name)]
    if not selected_cases:
        parser.error(f"filter={arguments.filter!r} matches no case of suites={list(tables)}")
    cases = divide_cases(selected_cases, arguments.shard_count)[arguments.shard_index]

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(arguments.workers) as executor:
        results = dict(
            zip(cases, executor.map(partial(load_or_measure, arguments.output_directory), cases), strict=True)
        )
    for name, table in tables.items():
        print(name, "", *format_table(table, results), "", sep="\n")
    sys.exit("\n".join(f"{case.name}: {text}" for case in cases for text in results[case]["violations"]) or None)


if __name__ == "__main__":
    main()
