"""Runs chains of warm jobs while the distribution changes, and checks the accuracy floor: bench/chains."""

import argparse
import json
import sys
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from harness import native
from harness.arrays import FloatArray
from harness.baseline import fit_centers
from harness.chain_kinds import CHAIN_KINDS, Population
from harness.chain_windows import SITE_SHARES, ChainWindows
from harness.commands import start_cluster
from harness.evaluation import ATTACK_STEP_COUNT, BASELINE_RUN_COUNT, MAX_COST_RATIO, check_output, evaluate_output
from harness.night_report import format_table
from harness.night_runner import NightRunner
from harness.product import DEFAULT_EPSILON, JobOutput
from harness.windows import WINDOW_DAY_COUNT
from harness.workload import REFERENCE_ROW_COUNT

MAX_CHANGED_SHARE = 0.005
# Above this k, the baseline on all rows takes hours. A cold job on the same rows replaces it, on some nights.
MAX_BASELINE_K = 200
_UNCACHED_FIELDS = ("night_count", "cold_job_interval")


@dataclass(frozen=True)
class Chain:
    name: str
    k: int
    dimension: int
    day_row_count: int
    night_count: int = 42  # After the first night.
    window_day_count: int = WINDOW_DAY_COUNT
    seed: int = 0
    cold_job_interval: int = 7  # In nights.


@dataclass(frozen=True)
class NightResult:
    report: dict[str, Any]
    cost_ratio: float | None  # Over the baseline or the cold job.
    changed_share: float | None  # Of the rows, between the previous night's centers and tonight's.
    max_error: float | None  # Of the last night's coreset, under attack.
    violations: list[str]


def make_chain(name: str, k: int | None = None, dimension: int | None = None, **options: int) -> Chain:
    """By default, a window has 7,000 rows per center: five reservoirs, so that no sample has all rows."""
    k = k or CHAIN_KINDS[name].k
    day_row_count = 7000 * max(k, 32) // options.get("window_day_count", WINDOW_DAY_COUNT)
    return Chain(name, k, dimension or CHAIN_KINDS[name].dimension, **({"day_row_count": day_row_count} | options))


def _transform_rows(rows: FloatArray, day_rows: list[FloatArray], job_options: dict[str, Any]) -> FloatArray:
    """Returns `rows` in the units of a job on `day_rows`."""
    if job_options.get("standardize"):
        window_rows = np.concatenate(day_rows)
        rows = (rows - window_rows.mean(axis=0, dtype=np.float64)) / window_rows.std(axis=0, dtype=np.float64)
    if job_options.get("metric") == "cosine":
        rows = rows / np.linalg.norm(rows, axis=1, keepdims=True)
    return np.asarray(rows, np.float32)


def _compute_cost(rows: FloatArray, centers: FloatArray, is_cosine: bool) -> float:
    if is_cosine:
        centers = centers / np.linalg.norm(centers, axis=1, keepdims=True)
    return float(native.find_nearest(rows, np.ascontiguousarray(centers, np.float64))[1].sum(dtype=np.float64))


def _compute_baseline_cost(chain: Chain, rows: FloatArray, is_cosine: bool, cache_path: Path | None) -> float:
    if cache_path and cache_path.exists():
        return float(cache_path.read_text())
    random = np.random.default_rng([chain.seed, 0xBA])
    runs = (fit_centers(rows, None, chain.k, random) for _ in range(BASELINE_RUN_COUNT))
    cost = float(np.median([_compute_cost(rows, centers, is_cosine) for centers in runs]))
    if cache_path:
        cache_path.parent.mkdir(parents=True, exist_ok=True)
        cache_path.write_text(repr(cost))
    return cost


def _measure_changed_share(rows: FloatArray, previous: JobOutput, output: JobOutput) -> float:
    first, second = (native.find_nearest(rows, job.centers.astype(np.float64))[0] for job in (previous, output))
    return float((first != second).mean())


def run_chain(
    chain: Chain,
    directory: Path,
    attack_step_count: int = ATTACK_STEP_COUNT,
    cache_directory: Path | None = None,
    **cluster_options: object,
) -> Iterator[NightResult]:
    """Yields the first night, and then each warm one. `cache_directory` keeps the baselines' costs."""
    kind = CHAIN_KINDS[chain.name]
    population = Population(chain.k, chain.dimension, chain.seed)
    windows = ChainWindows(kind, population, chain.day_row_count, chain.window_day_count, directory / "input")
    for site in SITE_SHARES:
        (directory / "layout" / site).mkdir(parents=True)
    runner = NightRunner(directory / "cluster", {"k": chain.k, "seed": chain.seed} | kind.job_options)
    is_cosine = kind.job_options.get("metric") == "cosine"
    cache_name = "-".join(str(value) for key, value in asdict(chain).items() if key not in _UNCACHED_FIELDS)
    previous = None
    with start_cluster(runner.cluster_directory, layout=directory / "layout", **cluster_options):
        for night in range(chain.night_count + 1):
            partitions, excluded_site = windows.write_night(night), windows.get_excluded_site(night)
            output = runner.run_night(partitions, previous, exclude_site=excluded_site)
            read_sites = {site: paths for site, paths in partitions.items() if site != excluded_site}
            day_rows = [np.load(path / "rows.npy", mmap_mode="r") for paths in read_sites.values() for path in paths]
            violations = check_output(output, sum(map(len, day_rows)), chain.k)
            cost_ratio = max_error = None
            if chain.k <= MAX_BASELINE_K:
                rows = _transform_rows(np.concatenate(day_rows), day_rows, kind.job_options)
                cache_path = cache_directory and cache_directory / cache_name / str(night)
                cost = _compute_cost(rows, output.centers, is_cosine)
                cost_ratio = cost / _compute_baseline_cost(chain, rows, is_cosine, cache_path)
                if night == chain.night_count:
                    max_error = evaluate_output(rows, output, chain.k, chain.seed, attack_step_count).max_error
            else:
                rows = _transform_rows(windows.draw_other_rows(night, REFERENCE_ROW_COUNT), day_rows, kind.job_options)
                if night > 0 and night % chain.cold_job_interval == 0:
                    cold = runner.run_job(exclude_site=excluded_site, seed=chain.seed + 1)
                    cost, cold_cost = (_compute_cost(rows, job.centers, is_cosine) for job in (output, cold))
                    cost_ratio = cost / cold_cost
            if cost_ratio is not None and not cost_ratio <= MAX_COST_RATIO:
                violations.append(f"cost_ratio={cost_ratio:.4f}, expected at most {MAX_COST_RATIO}")
            if max_error is not None and not max_error <= DEFAULT_EPSILON:
                violations.append(f"coreset error={max_error:.4f}, expected at most epsilon={DEFAULT_EPSILON}")
            changed_share = previous and _measure_changed_share(rows, previous, output)
            violations = [f"{chain.name}, night {night}: {violation}" for violation in violations]
            yield NightResult(output.report, cost_ratio, changed_share, max_error, violations)
            previous = output


def list_violations(chain: Chain, nights: list[NightResult]) -> list[str]:
    violations = [violation for night in nights for violation in night.violations]
    changed_share = np.mean([night.changed_share or 0 for night in nights[1:]])
    if CHAIN_KINDS[chain.name].is_stationary and not changed_share <= MAX_CHANGED_SHARE:
        violations.append(f"{chain.name}: mean changed_share={changed_share:.4f}, expected at most {MAX_CHANGED_SHARE}")
    return violations


def _describe_night(night: NightResult) -> str:
    report = night.report
    decisions = json.dumps({key: report.get(key) for key in ("plan", "solver")})
    return (
        f"{report['job_seconds']:6.2f} s, {report['cpu_seconds']:6.1f} CPU s, "
        f"{report['bytes']['cross_region'] / 1e6:7.2f} MB, cost ratio {night.cost_ratio or np.nan:.4f}, "
        f"changed labels {night.changed_share or 0:7.2%}, {decisions}"
    )


def _summarize_chain(chain: Chain, nights: list[NightResult]) -> dict[str, str]:
    def describe_values(values: list[float]) -> str:
        return f"{values[0]:.2f}, {np.median(values[1:]):.2f}, {max(values[1:]):.2f}"

    reports = [night.report for night in nights]
    return {
        "Chain": chain.name,
        "Worst cost": f"{max(night.cost_ratio or 0 for night in nights):.4f}",
        "Last error": "" if nights[-1].max_error is None else f"{nights[-1].max_error:.4f}",
        "Changed labels": f"{np.mean([night.changed_share or 0 for night in nights[1:]]):.2%}",
        "New plans": str(sum(not (report.get("plan") or {}).get("is_inherited") for report in reports[1:])),
        "From scratch": str(sum(bool(report["solver"].get("is_cold_solved")) for report in reports[1:])),
        "Job, s": describe_values([report["job_seconds"] for report in reports]),
        "CPU s": describe_values([report["cpu_seconds"] for report in reports]),
        "Between regions, MB": describe_values([report["bytes"]["cross_region"] / 1e6 for report in reports]),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/chains", description="Exits with 1 if a check fails.")
    parser.add_argument("names", nargs="*", metavar="CHAIN", help=f"default: {', '.join(CHAIN_KINDS)}")
    parser.add_argument("--k", type=int, help="default: the chain's own")
    parser.add_argument("--dimension", type=int, help="default: the chain's own")
    parser.add_argument("--day-rows", type=int, help="default: 250 per center")
    parser.add_argument("--nights", type=int, default=Chain.night_count, help="those after the first night")
    parser.add_argument("--window-days", type=int, default=WINDOW_DAY_COUNT, help="default: %(default)s")
    parser.add_argument("--cold-interval", type=int, default=Chain.cold_job_interval, help="in nights, above k = 200")
    parser.add_argument("--seed", type=int, default=0, help="of the data and the jobs")
    parser.add_argument("--steps", type=int, default=ATTACK_STEP_COUNT, help="of the attack on the last coreset")
    parser.add_argument("--cache-directory", type=Path, help="keeps the baselines' costs for later runs")
    parser.add_argument("--threads", type=int, help="of each node")
    parser.add_argument("--link-mbit", type=float, help="default: unthrottled")
    parser.add_argument("--link-rtt-ms", type=float, help="default: 0")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(CHAIN_KINDS):
        parser.error(f"unknown chains: {', '.join(sorted(unknown_names))}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    sizes = {"day_row_count": arguments.day_rows} if arguments.day_rows else {}
    sizes |= {"window_day_count": arguments.window_days, "cold_job_interval": arguments.cold_interval}
    cluster_options = {key: vars(arguments)[key] for key in ("threads", "link_mbit", "link_rtt_ms")}
    table_rows, violations = [], []
    for name in arguments.names or CHAIN_KINDS:
        chain = make_chain(
            name, arguments.k, arguments.dimension, night_count=arguments.nights, seed=arguments.seed, **sizes
        )
        print(chain, flush=True)
        nights: list[NightResult] = []
        with TemporaryDirectory(prefix="coreset-chain-") as directory:
            for night in run_chain(
                chain, Path(directory), arguments.steps, arguments.cache_directory, **cluster_options
            ):
                print(f"{len(nights):3}: {_describe_night(night)}", flush=True)
                nights.append(night)
        table_rows.append(_summarize_chain(chain, nights))
        violations += list_violations(chain, nights)
    print("", *format_table(table_rows), "Three values are the first night's, the median and the maximum.", sep="\n")
    print("\n".join(f"FAILED: {violation}" for violation in violations) or "all checks passed")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
