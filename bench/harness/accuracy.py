"""Runs the suites of docs/accuracy.md and prints their tables: bench/accuracy SUITE OUTPUT_DIRECTORY."""

import argparse
import json
import re
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from harness.accuracy_case import Case, measure_case
from harness.accuracy_suites import SUITES
from harness.product import CommandError

TABLE_HEADER = (
    "| Data | Rows x d | k | ε | Search | Coreset rows | Worst error | Cost ratio | Lloyd gain |\n"
    "|---|---|---|---|---|---|---|---|---|"
)


def load_or_measure(output_directory: Path, case: Case) -> dict[str, Any]:
    path = output_directory / f"{case.name}.json"
    if not path.exists():
        try:
            path.write_text(json.dumps(measure_case(case, output_directory / "baselines")))
        except CommandError as error:  # It cannot be pickled, and does not name the case.
            raise RuntimeError(f"case={case.name}: {error}") from None
    result: dict[str, Any] = json.loads(path.read_text())
    return result


def format_row(case: Case, result: dict[str, Any]) -> str:
    cells = [
        f"`{case.kind}`",
        f"{result['row_count']:,} x {result['dimension']:,}",
        f"{case.shape.k:,}",
        str(case.epsilon),
        f"{'full' if case.is_full_search else 'ascent'} {case.step_count}",
        f"{result['coreset_row_count']:,}",
        f"{result['max_error']:.2%}",
        f"{result['cost_ratio']:.4f}" if result["cost_ratio"] else "",
        f"{result['lloyd_gain']:.2%}",
    ]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/accuracy", description="Exits with 1 on a violation.")
    parser.add_argument("suite", choices=SUITES)
    parser.add_argument("output_directory", type=Path, help="gets a file per case; existing files are not recomputed")
    parser.add_argument("--filter", default="", help="a regular expression that selects cases by file name")
    parser.add_argument("--workers", type=int, default=1, help="processes, each with OMP_NUM_THREADS threads")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    cases = [case for case in SUITES[arguments.suite] if re.search(arguments.filter, case.name)]
    if not cases:
        parser.error(f"filter={arguments.filter!r} matches no case of suite={arguments.suite}")
    print(TABLE_HEADER, flush=True)
    violations = []
    with ProcessPoolExecutor(arguments.workers) as executor:
        results = executor.map(partial(load_or_measure, arguments.output_directory), cases)
        for case, result in zip(cases, results, strict=True):
            print(format_row(case, result), flush=True)
            violations += [f"{case.name}: {violation}" for violation in result["violations"]]
    sys.exit("\n".join(violations) or None)


if __name__ == "__main__":
    main()
