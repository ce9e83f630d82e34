"""Runs chains of warm jobs through random incidents, and checks every night on all rows: bench/random-chains."""

import argparse
import json
import sys
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness.arrays import FloatArray
from harness.commands import CommandError, run_command, start_cluster
from harness.datasets import divide_rows
from harness.evaluation import MAX_COST_RATIO, check_output
from harness.job_fetch import fetch_output
from harness.oracle import compute_removal_costs
from harness.product import DEFAULT_EPSILON, JobOutput
from harness.random_days import INCIDENTS_PER_WINDOW, DayRows, RandomDays

SITE_SHARES = {"a/0": 0.5, "a/1": 0.2, "b/2": 0.3}
RESERVOIR_ROWS_PER_CENTER = 1400
MIN_SIZING_CENTER_COUNT = 32


@dataclass(frozen=True)
class RandomNight:
    report: dict[str, Any] | None  # None if the job was refused.
    max_error: float
    cost_ratio: float  # Over the cold job's.
    violations: list[str]

    @property
    def is_inherited(self) -> bool:
        return bool(self.report and self.report["plan"]["is_inherited"])


def draw_chain(
    seed: int,
    k: int | None = None,
    dimension: int | None = None,
    reservoir_count: float | None = None,
    incidents_per_window: float = INCIDENTS_PER_WINDOW,
    window_day_count: int | None = None,
) -> RandomDays:
    """A window has `reservoir_count` times the rows of a reservoir. Beyond 4, the index sample can lack rows too."""
    random = np.random.default_rng([seed, 0xD0])
    drawn_k, drawn_dimension = int(random.choice([12, 20, 32, 50])), int(random.choice([4, 8, 16, 24, 48]))
    drawn_reservoir_count, drawn_day_count = random.uniform(3, 9), int(random.integers(6, 11))
    k, window_day_count = k or drawn_k, window_day_count or drawn_day_count
    row_count = (reservoir_count or drawn_reservoir_count) * RESERVOIR_ROWS_PER_CENTER * max(k, MIN_SIZING_CENTER_COUNT)
    return RandomDays(
        seed=seed,
        k=k,
        dimension=dimension or drawn_dimension,
        window_day_count=window_day_count,
        day_row_count=round(row_count / window_day_count),
        noise=float(random.choice([1, 0.3, 0.03])),
        weight_deviation=(None, None, None, 0.5, 2)[random.integers(5)],
        incidents_per_window=incidents_per_window,
    )


def _format_partition(day: int) -> str:
    return f"{day:04}"


def _ingest_day(directory: Path, day: int, day_rows: DayRows, has_weights: bool) -> None:
    columns = {f"x{index}": values for index, values in enumerate(day_rows.rows.T)}
    table = pa.table(columns | ({"weight": day_rows.weights} if has_weights else {}))
    path = directory / "day.parquet"
    options: dict[str, Any] = {"partition": _format_partition(day), "weight_column": "weight" if has_weights else None}
    for site, row_count in zip(SITE_SHARES, divide_rows(len(table), np.array([*SITE_SHARES.values()])), strict=True):
        pq.write_table(table[:row_count], path, compression="none", use_dictionary=False)
        run_command("ingest", path, config=directory / "cluster.toml", site=site, **options)
        table = table[row_count:]


def _run_job(config_path: Path, **options: Any) -> JobOutput:
    job = json.loads(run_command("submit", config=config_path, wait=True, json=True, **options))
    return fetch_output(config_path, job["job_id"])


def _check_night(window: DayRows, k: int, output: JobOutput, center_sets: dict[str, FloatArray]) -> RandomNight:
    """`center_sets` has the keys "own" and "cold"."""
    violations = check_output(output, len(window.rows), k, total_weight=window.weights.sum())
    costs, max_error = {}, 0.0
    for name, centers in center_sets.items():
        expected = compute_removal_costs(window.rows, centers, window.weights)
        errors = compute_removal_costs(output.points, centers, output.weights) / expected - 1
        index = np.abs(errors).argmax()
        costs[name], max_error = expected[-1], max(max_error, abs(errors[index]))
        if not abs(errors[index]) <= DEFAULT_EPSILON:
            subset = f" without center={index}" if index < len(centers) else ""
            violations.append(
                f"coreset error={errors[index]:+.4f} on the {name} centers{subset}, expected at most {DEFAULT_EPSILON}"
            )
    cost_ratio = costs["own"] / costs["cold"]
    if not cost_ratio <= MAX_COST_RATIO:
        violations.append(f"cost_ratio={cost_ratio:.4f}, expected at most {MAX_COST_RATIO}")
    return RandomNight(output.report, max_error, cost_ratio, violations)


def run_random_chain(days: RandomDays, night_count: int, directory: Path, **options: object) -> Iterator[RandomNight]:
    """Yields the `night_count` nights after the first. `options` are the cluster's."""
    for site in SITE_SHARES:
        (directory / "layout" / site).mkdir(parents=True)
    config_path = directory / "cluster" / "cluster.toml"
    window: deque[DayRows] = deque(maxlen=days.window_day_count)
    with start_cluster(config_path.parent, layout=directory / "layout", **options):
        for day in range(days.window_day_count + night_count):
            window.append(days.draw_day(day))
            _ingest_day(config_path.parent, day, window[-1], days.weight_deviation is not None)
            first_day = day + 1 - days.window_day_count
            if first_day < 0:
                continue
            run_job = partial(_run_job, config_path, k=days.k, first_partition=_format_partition(first_day))
            if first_day == 0:
                previous = run_job()
                continue
            try:
                cold = run_job()
                output = run_job(warm_start=previous.report["job_id"])
            except CommandError as error:
                yield RandomNight(None, 0, 0, [str(error)])
                continue
            rows, weights = (np.concatenate([vars(rows)[key] for rows in window]) for key in ("rows", "weights"))
            center_sets = {"own": output.centers, "previous": previous.centers, "cold": cold.centers}
            yield _check_night(DayRows(rows, weights), days.k, output, center_sets)
            for job in (cold, previous):
                run_command("delete", job.report["job_id"], config=config_path)
            previous = output


def _print_chain(seed: int, arguments: argparse.Namespace) -> list[RandomNight]:
    days = draw_chain(
        seed, arguments.k, arguments.dimension, arguments.reservoirs, arguments.incidents, arguments.window_days
    )
    print(f"{days}\n", end="", flush=True)
    nights: list[RandomNight] = []
    with TemporaryDirectory(prefix="coreset-chain-") as directory:
        for night in run_random_chain(days, arguments.nights, Path(directory), threads=arguments.threads):
            nights.append(night)
            plan = night.report and (night.report["plan"]["renewal_reason"] or "inherited")
            lines = [f"error={night.max_error:.4f}, cost_ratio={night.cost_ratio:.4f}, plan: {plan}"]
            for line in lines + [f"FAILED: {violation}" for violation in night.violations]:
                print(f"seed={seed}, night {len(nights)}: {line}\n", end="", flush=True)
    return nights


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/random-chains", description="Exits with 1 if a check fails.")
    parser.add_argument("--first-seed", type=int, default=0, help="default: %(default)s")
    parser.add_argument("--chains", type=int, default=20, help="one for each seed (default: %(default)s)")
    parser.add_argument("--nights", type=int, default=20, help="those after the first night (default: %(default)s)")
    parser.add_argument("--k", type=int, help="default: 12 to 50")
    parser.add_argument("--dimension", type=int, help="default: 4 to 48")
    parser.add_argument("--reservoirs", type=float, help="a window's rows over a reservoir's (default: 3 to 9)")
    parser.add_argument("--incidents", type=float, default=INCIDENTS_PER_WINDOW, help="default: %(default)s a window")
    parser.add_argument("--window-days", type=int, help="default: 6 to 10")
    parser.add_argument("--workers", type=int, default=1, help="concurrent chains; also set OMP_NUM_THREADS")
    parser.add_argument("--threads", type=int, help="of each node")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.chains)
    with ProcessPoolExecutor(arguments.workers) as executor:
        nights = [night for chain in executor.map(partial(_print_chain, arguments=arguments), seeds) for night in chain]
    reports = [night.report for night in nights if night.report]
    counts = Counter(nights=len(nights), refused=len(nights) - len(reports))
    for night in nights:
        counts.update(inherited=int(night.is_inherited), failed=int(bool(night.violations)))
    print(", ".join(f"{name}={count}" for name, count in counts.items()))
    budget_shares = [report["bytes"][key] / limit for report in reports for key, limit in report["budget"].items()]
    print(
        f"highest error={max(night.max_error for night in nights):.4f}, "
        f"cost_ratio={max(night.cost_ratio for night in nights):.4f}, budget_share={max(budget_shares, default=0):.2f}"
    )
    sys.exit(counts["failed"] > 0)


if __name__ == "__main__":
    main()
