"""Measures the accuracy floor on one data set, with an effort that also fits large k."""

from dataclasses import asdict, dataclass
from typing import Any

import numpy as np

from harness.adversary import Adversary
from harness.arrays import FloatArray
from harness.baseline import LLOYD_ITERATION_COUNT, run_lloyd, seed_centers
from harness.data_kinds import generate_dataset
from harness.datasets import Dataset, Shape
from harness.evaluation import (
    ATTACK_STEP_COUNT,
    BASELINE_RUN_COUNT,
    Evaluation,
    check_output,
    compute_coreset_error,
    compute_lloyd_gain,
    evaluate_output,
)
from harness.oracle import compute_cost
from harness.planted_adversary import attack_starts
from harness.product import DEFAULT_EPSILON, CommandError, JobOutput, run_dataset


@dataclass(frozen=True)
class Case:
    kind: str
    shape: Shape
    epsilon: float = DEFAULT_EPSILON
    seed: int = 0
    step_count: int = ATTACK_STEP_COUNT
    # True: all center sets and starts of bench/evaluate. False: one ascent each way from the job's centers.
    is_full_search: bool = True

    @property
    def name(self) -> str:
        shape = f"n{self.shape.row_count}-d{self.shape.dimension}-k{self.shape.k}"
        search = f"{'full' if self.is_full_search else 'ascent'}{self.step_count}"
        return f"{self.kind}-{shape}-epsilon{self.epsilon}-seed{self.seed}-{search}"

    def estimate_work(self) -> int:
        """Returns a figure that is roughly proportional to the CPU time."""
        pass_count = 150 + (7 if self.is_full_search else 2) * self.step_count
        return pass_count * self.shape.row_count * (self.shape.dimension + 20) * (self.shape.k + 50)


def _evaluate_by_ascent(case: Case, points: FloatArray, output: JobOutput) -> Evaluation:
    centers, random = output.centers.astype(np.float64), np.random.default_rng([case.seed, 0xBA])
    adversary = Adversary(points, output, centers, case.shape.k, random)
    center_sets = {
        "job centers": centers,
        "tied centers": adversary.find_tied_centers(case.step_count // 4).centers,
        "weak axes": adversary.find_weak_axis_centers(case.step_count // 4).centers,
        "residual clusters": adversary.find_residual_centers(case.step_count // 10).centers,
        "minimized by gradient steps": adversary.anneal(centers, -1, case.step_count).centers,
        "maximized by gradient steps": adversary.anneal(centers, 1, case.step_count).centers,
    }
    errors = {family: compute_coreset_error(points, output, item) for family, item in center_sets.items()}
    seeds = (seed_centers(points, None, case.shape.k, random) for _ in range(BASELINE_RUN_COUNT))
    baseline_costs = [compute_cost(points, run_lloyd(adversary.data, item, LLOYD_ITERATION_COUNT)) for item in seeds]
    cost, refined_cost = compute_cost(points, centers), compute_cost(points, run_lloyd(adversary.data, centers, 3))
    return Evaluation(errors, cost, float(np.median(baseline_costs)), compute_lloyd_gain(cost, refined_cost))


def measure_planted_errors(dataset: Dataset, output: JobOutput, step_count: int) -> dict[str, float]:
    """Returns the errors after an ascent each way from the dataset's attack starts, if it has any."""
    if not (starts := dataset.attack_starts):
        return {}
    points = dataset.transform_points()
    adversary = Adversary(points, output, starts[0], dataset.k, np.random.default_rng(0))
    return {
        family: compute_coreset_error(points, output, attack_starts(adversary, starts, sign, step_count).centers)
        for family, sign in (("minimized from planted centers", -1), ("maximized from planted centers", 1))
    }


def measure_case(case: Case) -> dict[str, Any]:
    """Runs one job and returns its figures and violations. A job that is not done has only violations."""
    dataset = generate_dataset(case.kind, case.shape, case.seed)
    try:
        output = run_dataset(dataset, epsilon=case.epsilon, seed=case.seed)
    except CommandError as error:
        return {"violations": [str(error)]}
    points = dataset.transform_points()
    if case.is_full_search:
        evaluation = evaluate_output(points, output, dataset.k, case.seed, case.step_count)
    else:
        evaluation = _evaluate_by_ascent(case, points, output)
    evaluation.errors.update(measure_planted_errors(dataset, output, case.step_count))
    return asdict(evaluation) | {
        "max_error": evaluation.max_error,
        "cost_ratio": evaluation.cost_ratio,
        "coreset_row_count": len(output.points),
        "cross_region_bytes": output.report["bytes"]["cross_region"],
        "violations": check_output(output, len(dataset.points), dataset.k) + evaluation.list_violations(case.epsilon),
    }
