"""Prints measured bytes beside the budget, varying one of s, k, d and epsilon at a time: bench/byte-sweep."""

from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from harness.arrays import get_thread_count
from harness.product import run_command, run_job

ROW_COUNT = 4_000_000
DEFAULTS = {"sites": 32, "k": 100, "dimension": 256, "epsilon": 0.05}
VARIATIONS = {"sites": (512,), "k": (400, 1600), "dimension": (16, 1024), "epsilon": (0.02, 0.1)}


def measure_bytes(parameters: dict[str, Any]) -> str:
    """Returns one table row."""
    with TemporaryDirectory() as directory:
        input_directory, output_directory = Path(directory, "input"), Path(directory, "output")
        shape = {name: value for name, value in parameters.items() if name != "epsilon"}
        run_command("generate", on_read=True, rows=ROW_COUNT, output_directory=input_directory, **shape)
        options = {"k": parameters["k"], "epsilon": parameters["epsilon"], "threads": get_thread_count()}
        report = run_job(input_directory, output_directory, **options).report
    cells = [f"{value:,}" for value in parameters.values()]
    cells += [f"{report[part][key] / 1e6:,.1f}" for key in ("cross_region", "total") for part in ("bytes", "budget")]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    print("| s | k | d | ε | Cross-region MB | Budget | Total MB | Budget |\n|---|---|---|---|---|---|---|---|")
    print(measure_bytes(DEFAULTS), flush=True)
    for name, values in VARIATIONS.items():
        for value in values:
            print(measure_bytes(DEFAULTS | {name: value}), flush=True)


if __name__ == "__main__":
    main()
