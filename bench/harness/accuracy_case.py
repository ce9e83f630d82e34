"""Measures the accuracy floor on one data set, with an effort that also fits large k."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np

from harness.adversary import Adversary
from harness.arrays import FloatArray
from harness.baseline import LLOYD_ITERATION_COUNT, run_lloyd, seed_centers
from harness.cell_index import CellIndex
from harness.data_kinds import generate_dataset
from harness.datasets import Shape
from harness.evaluation import ATTACK_STEP_COUNT, BASELINE_RUN_COUNT, Evaluation, check_output, evaluate_output
from harness.oracle import compute_cost, compute_ratio
from harness.product import DEFAULT_EPSILON, JobOutput, run_dataset


@dataclass(frozen=True)
class Case:
    kind: str
    shape: Shape
    epsilon: float = DEFAULT_EPSILON
    seed: int = 100  # The tests use seeds 0 to 19.
    step_count: int = ATTACK_STEP_COUNT
    # True: all center sets and starts of bench/evaluate. False: one ascent each way from the job's centers.
    is_full_search: bool = True
    # The rest apply only without is_full_search. With baseline_run_count=0, the cost ratio is not measured.
    baseline_run_count: int = BASELINE_RUN_COUNT
    seeding_row_count: int | None = None  # The baseline seeds on a uniform sample of this size; None is all rows.

    @property
    def data_name(self) -> str:
        return f"{self.kind}-n{self.shape.row_count}-d{self.shape.dimension}-k{self.shape.k}-seed{self.seed}"

    @property
    def name(self) -> str:
        return f"{self.data_name}-epsilon{self.epsilon}-{'full' if self.is_full_search else 'ascent'}{self.step_count}"


def _compute_baseline_cost(case: Case, points: FloatArray, index: CellIndex, cache_directory: Path) -> float:
    """The result does not depend on the product, so it is cached."""
    path = cache_directory / f"{case.data_name}-runs{case.baseline_run_count}-sample{case.seeding_row_count}.json"
    if not path.exists():
        random, costs = np.random.default_rng([case.seed, 0xBA]), []
        for _ in range(case.baseline_run_count):
            rows = points[random.choice(len(points), size, False)] if (size := case.seeding_row_count) else points
            seeds = seed_centers(rows, None, case.shape.k, random)
            costs.append(index.compute_moments(run_lloyd(index, seeds, LLOYD_ITERATION_COUNT)).total_cost)
        cache_directory.mkdir(exist_ok=True)
        path.write_text(json.dumps(costs))
    return float(np.median(json.loads(path.read_text())))


def _evaluate_by_ascent(case: Case, points: FloatArray, output: JobOutput, cache_directory: Path) -> Evaluation:
    """Takes about 2 * step_count + 6 passes besides the baseline. Costs come from CellIndex, not from the oracle."""
    centers = output.centers.astype(np.float64)
    adversary = Adversary(points, output, centers, case.shape.k, np.random.default_rng(case.seed))
    cost = adversary.data.compute_moments(centers).total_cost
    refined_cost = adversary.data.compute_moments(run_lloyd(adversary.data, centers, 3)).total_cost
    errors = {"job centers": compute_ratio(compute_cost(output.points, centers, output.weights), cost) - 1}
    for family, sign in (("minimized by gradient steps", -1), ("maximized by gradient steps", 1)):
        if case.step_count:
            errors[family] = adversary.anneal(centers, sign, case.step_count).error
    baseline_cost = (
        _compute_baseline_cost(case, points, adversary.data, cache_directory) if case.baseline_run_count else np.inf
    )
    return Evaluation(errors, cost, baseline_cost, max(0.0, 1 - compute_ratio(refined_cost, cost)))


def measure_case(case: Case, cache_directory: Path) -> dict[str, Any]:
    """Runs one job and returns its figures and violations. cost_ratio is 0 if it was not measured."""
    dataset = generate_dataset(case.kind, case.shape, case.seed)
    output = run_dataset(dataset, epsilon=case.epsilon, seed=case.seed)
    if case.is_full_search:
        evaluation = evaluate_output(dataset.points, output, dataset.k, case.seed, case.step_count)
    else:
        evaluation = _evaluate_by_ascent(case, dataset.points, output, cache_directory)
    return asdict(evaluation) | {
        "max_error": evaluation.max_error,
        "cost_ratio": evaluation.cost_ratio,
        "row_count": len(dataset.points),
        "dimension": dataset.points.shape[1],
        "coreset_row_count": len(output.points),
        "cross_region_bytes": output.report["bytes"]["cross_region"],
        "violations": check_output(output, len(dataset.points), dataset.k) + evaluation.list_violations(case.epsilon),
    }
