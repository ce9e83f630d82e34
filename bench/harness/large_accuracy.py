"""Measures the accuracy floor on 20 million rows: bench/large-accuracy OUTPUT_DIRECTORY.

Each measurement writes its own file, so that several machines can divide them with --filter and pool their files.
"""

import argparse
import json
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from harness.adversary import Adversary
from harness.arrays import FloatArray
from harness.baseline import fit_centers, run_lloyd
from harness.center_sets import generate_center_sets
from harness.data_kinds import DATA_KINDS
from harness.datasets import Dataset, Random, Shape
from harness.evaluation import (
    ATTACK_STEP_COUNT,
    BASELINE_RUN_COUNT,
    Evaluation,
    check_output,
    compute_coreset_error,
    compute_lloyd_gain,
)
from harness.native import find_nearest
from harness.product import JobOutput, read_input, run_job
from harness.structured_kinds import generate_subspaces

ROW_COUNT = 20_000_000
MAX_FAMILY_SIZE = 24  # Each center set takes a pass.
ASCENT_SIGNS = {"minimized": -1, "maximized": 1}
JOB_MEASUREMENTS = ("families", *ASCENT_SIGNS)
TABLE_HEADER = (
    "| Data | Rows x d | k | ε | Coreset rows | Steps | Minimized | Maximized | Other sets | Cost ratio | "
    "Lloyd gain |\n|---|---|---|---|---|---|---|---|---|---|---|"
)


@dataclass(frozen=True)
class Workload:
    kind: str
    shape: Shape
    epsilons: tuple[float, ...] = (0.05, 0.1)
    step_count: int = ATTACK_STEP_COUNT
    step_scale: float = 1
    is_low_rank: bool = False  # Adds the search for tied centers, whose passes are slow.
    seed: int = 100

    def get_path(self, directory: Path, measurement: str) -> Path:
        shape = self.shape
        return directory / f"{self.kind}-n{shape.row_count}-d{shape.dimension}-k{shape.k}-{measurement}.json"

    def get_baseline_path(self, directory: Path, run_index: int) -> Path:
        return self.get_path(directory, f"baseline{run_index}")

    def get_job_path(self, directory: Path, epsilon: float, measurement: str) -> Path:
        return self.get_path(directory, f"epsilon{epsilon}-{measurement}")


def _generate_low_rank_region(shape: Shape, random: Random) -> Dataset:
    """Clusters of rank 8 that each need 128 centers, all in one region."""
    dataset = generate_subspaces(8, 128, shape, random)
    return replace(dataset, site_sizes=[[size for sizes in dataset.site_sizes for size in sizes]])


GENERATORS = DATA_KINDS | {"rank_8_one_region": _generate_low_rank_region}
WORKLOADS = [
    *(Workload("nightly", Shape(ROW_COUNT, 256, k)) for k in (200, 5000)),
    # Here the centers are only 0.3 radii apart, and shorter steps find larger errors.
    Workload("unclustered", Shape(ROW_COUNT, 256, 200), step_scale=0.4),
    Workload("unclustered", Shape(ROW_COUNT, 256, 5000), (0.05,), step_count=60, step_scale=0.4),
    Workload("unclustered", Shape(ROW_COUNT, 32, 5000)),
    *(Workload("rank_8_one_region", Shape(ROW_COUNT, 64, k), is_low_rank=True) for k in (200, 5000)),
]


def _run_jobs(
    workload: Workload, epsilons: list[float], job_directory: Path | None
) -> tuple[FloatArray, list[JobOutput]]:
    """Returns the rows and a job's output for each of `epsilons`. The rows are not in memory while a job runs."""
    dataset = GENERATORS[workload.kind](workload.shape, np.random.default_rng([workload.seed, 0xDA]))
    if not epsilons:
        return dataset.points, []
    with TemporaryDirectory() as input_directory:
        dataset.write_sites(Path(input_directory))
        del dataset
        outputs = []
        for epsilon in epsilons:
            with TemporaryDirectory(dir=job_directory) as directory:
                options = {
                    "k": workload.shape.k,
                    "epsilon": epsilon,
                    "seed": workload.seed,
                    "work_directory": directory,
                }
                outputs.append(run_job(Path(input_directory), Path(directory, "output"), **options))
        return read_input(Path(input_directory)), outputs


def _measure_baseline(workload: Workload, points: FloatArray, run_index: int) -> dict[str, Any]:
    centers = fit_centers(points, None, workload.shape.k, np.random.default_rng([workload.seed, 0xBA, run_index]))
    return {"cost": float(find_nearest(points, centers)[1].sum())}


def _measure_output(workload: Workload, points: FloatArray, output: JobOutput, measurement: str) -> dict[str, Any]:
    centers, k, random = output.centers.astype(np.float64), workload.shape.k, np.random.default_rng(workload.seed)
    adversary = Adversary(points, output, centers, k, random)
    result = {"digest": output.report["digest"], "coreset_row_count": len(output.points)}
    if measurement in ASCENT_SIGNS:
        sign = ASCENT_SIGNS[measurement]
        worst_centers = adversary.anneal(centers, sign, workload.step_count, workload.step_scale).centers
        return result | {"errors": {measurement: compute_coreset_error(points, output, worst_centers)}}

    refined_centers = run_lloyd(adversary.data, centers, 3)
    cost, refined_cost = (adversary.data.compute_moments(item).total_cost for item in (centers, refined_centers))
    families: defaultdict[str, list[float]] = defaultdict(list)
    # The refined centers stand in for the baseline's as the solution that was fitted on all rows.
    for family, center_set in generate_center_sets(points, output, adversary, refined_centers, k, random):
        if len(families[family]) < MAX_FAMILY_SIZE:
            families[family].append(adversary.evaluate_centers(center_set).error)
    errors = {family: max(family_errors, key=abs) for family, family_errors in families.items()}
    if workload.is_low_rank:
        errors["tied centers"] = adversary.find_tied_centers(workload.step_count // 4).error
    return result | {
        "errors": errors,
        "cost": cost,
        "lloyd_gain": compute_lloyd_gain(cost, refined_cost),
        "violations": check_output(output, len(points), k),
    }


def measure_workload(workload: Workload, directory: Path, pattern: str, job_directory: Path | None) -> None:
    """Writes those of the workload's files that are missing and whose names match `pattern`."""

    def is_pending(path: Path) -> bool:
        return bool(re.search(pattern, path.name)) and not path.exists()

    get_job_path = partial(workload.get_job_path, directory)
    runs = [index for index in range(BASELINE_RUN_COUNT) if is_pending(workload.get_baseline_path(directory, index))]
    epsilons = [
        item for item in workload.epsilons if any(is_pending(get_job_path(item, name)) for name in JOB_MEASUREMENTS)
    ]
    if not runs and not epsilons:
        return
    points, outputs = _run_jobs(workload, epsilons, job_directory)
    for epsilon, output in zip(epsilons, outputs, strict=True):
        for measurement in JOB_MEASUREMENTS:
            if is_pending(path := get_job_path(epsilon, measurement)):
                path.write_text(json.dumps(_measure_output(workload, points, output, measurement)))
    for index in runs:
        workload.get_baseline_path(directory, index).write_text(json.dumps(_measure_baseline(workload, points, index)))


def summarize_workload(workload: Workload, directory: Path) -> Iterator[tuple[str, list[str]]]:
    """Yields a table row and the violations for each epsilon whose files are all present."""
    baseline_paths = [workload.get_baseline_path(directory, index) for index in range(BASELINE_RUN_COUNT)]
    for epsilon in workload.epsilons:
        job_paths = [workload.get_job_path(directory, epsilon, name) for name in JOB_MEASUREMENTS]
        if not all(path.exists() for path in baseline_paths + job_paths):
            continue
        baseline_cost = float(np.median([json.loads(path.read_text())["cost"] for path in baseline_paths]))
        families, *ascents = results = [json.loads(path.read_text()) for path in job_paths]
        errors = {family: error for result in results for family, error in result["errors"].items()}
        evaluation = Evaluation(errors, families["cost"], baseline_cost, families["lloyd_gain"])
        violations = families["violations"] + evaluation.list_violations(epsilon)
        if any(ascent["digest"] != families["digest"] for ascent in ascents):
            violations.append(f"digests={[result['digest'] for result in results]}, expected those of one coreset")
        cells = [
            f"`{workload.kind}`",
            f"{workload.shape.row_count:,} x {workload.shape.dimension}",
            f"{workload.shape.k:,}",
            str(epsilon),
            f"{families['coreset_row_count']:,}",
            str(workload.step_count),
            *(f"{errors[name]:+.2%}" for name in ASCENT_SIGNS),
            f"{max(families['errors'].values(), key=abs):+.2%}",
            f"{evaluation.cost_ratio:.4f}",
            f"{evaluation.lloyd_gain:.2%}",
        ]
        yield f"| {' | '.join(cells)} |", [f"{workload}, epsilon={epsilon}: {item}" for item in violations]


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/large-accuracy", description="Exits with 1 on a violation.")
    parser.add_argument("output_directory", type=Path, help="gets a file per measurement; none is recomputed")
    parser.add_argument("--filter", default="", help="a regular expression that selects measurements by file name")
    parser.add_argument("--job-directory", type=Path, help="for a running job's files; the rows go to TMPDIR")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    print(TABLE_HEADER, flush=True)
    violations = []
    for workload in WORKLOADS:
        measure_workload(workload, arguments.output_directory, arguments.filter, arguments.job_directory)
        for row, row_violations in summarize_workload(workload, arguments.output_directory):
            print(row, flush=True)
            violations += row_violations
    sys.exit("\n".join(violations) or None)


if __name__ == "__main__":
    main()
