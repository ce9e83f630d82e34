"""Measures a job's output against the accuracy floor: bench/evaluate INPUT OUTPUT."""

import argparse
import sys
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from harness.adversary import Adversary, Candidate
from harness.arrays import FloatArray
from harness.baseline import fit_centers, run_lloyd
from harness.center_sets import generate_center_sets
from harness.oracle import compute_cost, compute_ratio
from harness.product import DEFAULT_EPSILON, JobOutput, read_input, read_output

WEIGHT_SUM_TOLERANCE = 1e-9
MAX_COST_RATIO = 1.01
MAX_LLOYD_GAIN = 0.01
ATTACK_STEP_COUNT = 200
BASELINE_RUN_COUNT = 3


def check_output(output: JobOutput, row_count: int, k: int, total_weight: float | None = None) -> list[str]:
    """Returns the violated properties among those that need no pass over the data."""
    weight_sum, report = float(output.weights.sum()), output.report
    total_weight = total_weight or row_count
    distinct_center_count = len(np.unique(output.centers, axis=0))
    properties = {
        f"weight sum={weight_sum!r}, expected {total_weight}": abs(weight_sum / total_weight - 1)
        <= WEIGHT_SUM_TOLERANCE,
        f"point_count={report['point_count']}, expected {row_count}": report["point_count"] == row_count,
        f"minimum weight={output.weights.min()}, expected above 0": output.weights.min() > 0,
        f"weights have dtype={output.weights.dtype}, expected float64": output.weights.dtype == np.float64,
        "the coreset has a non-finite value": np.isfinite(output.points).all(),
        "the centers have a non-finite value": np.isfinite(output.centers).all(),
        f"center count={len(output.centers)}, expected at most k={k}": len(output.centers) <= k,
        f"only {distinct_center_count} of the centers are distinct": distinct_center_count == len(output.centers),
    }
    for key in ("total", "cross_region"):
        actual, budget = report["bytes"][key], report["budget"][key]
        properties[f"bytes.{key}={actual}, expected at most budget.{key}={budget}"] = actual <= budget
    return [message for message, holds in properties.items() if not holds]


def compute_coreset_error(points: FloatArray, output: JobOutput, centers: FloatArray) -> float:
    """Returns the coreset's signed relative cost error on `centers`, by the oracle."""
    return compute_ratio(compute_cost(output.points, centers, output.weights), compute_cost(points, centers)) - 1


def compute_lloyd_gain(cost: float, refined_cost: float) -> float:
    return max(0.0, 1 - compute_ratio(refined_cost, cost))


@dataclass(frozen=True)
class Evaluation:
    errors: dict[str, float]  # The signed coreset error of largest magnitude in each family of center sets.
    cost: float  # Of the job's centers, on all rows.
    baseline_cost: float  # The median over the baseline runs.
    lloyd_gain: float  # The fraction of `cost` that three further Lloyd iterations on all rows remove.

    @property
    def cost_ratio(self) -> float:
        return compute_ratio(self.cost, self.baseline_cost)

    @property
    def max_error(self) -> float:
        return float(np.abs(list(self.errors.values())).max())

    def list_violations(self, epsilon: float) -> list[str]:
        violations = [
            f"coreset error={error:+.4f} on '{family}', expected at most epsilon={epsilon}"
            for family, error in self.errors.items()
            if not abs(error) <= epsilon
        ]
        if not self.cost_ratio <= MAX_COST_RATIO:
            violations.append(f"centers' cost={self.cost_ratio:.4f} of the baseline, expected at most {MAX_COST_RATIO}")
        if not self.lloyd_gain < MAX_LLOYD_GAIN:
            violations.append(f"three Lloyd iterations gain {self.lloyd_gain:.4f}, expected under {MAX_LLOYD_GAIN}")
        return violations

    def __str__(self) -> str:
        rows = {f"coreset error, {family}": f"{error:+.2%}" for family, error in self.errors.items()}
        rows["centers' cost over the baseline"] = f"{self.cost_ratio:.4f}"
        rows["gain of 3 further Lloyd iterations"] = f"{self.lloyd_gain:.2%}"
        return "\n".join(f"{name:<44}{value:>10}" for name, value in rows.items())


def evaluate_output(
    points: FloatArray, output: JobOutput, k: int, seed: int = 0, attack_step_count: int = ATTACK_STEP_COUNT
) -> Evaluation:
    """The oracle recomputes the error of each family's worst center set."""
    random = np.random.default_rng([seed, 0xAD])
    runs = [fit_centers(points, None, k, random) for _ in range(BASELINE_RUN_COUNT)]
    baseline_costs = [compute_cost(points, centers) for centers in runs]
    baseline_centers = runs[np.argmin(baseline_costs)]
    adversary = Adversary(points, output, baseline_centers, k, random)

    families: dict[str, list[Candidate]] = {}
    for family, centers in generate_center_sets(points, output, adversary, baseline_centers, k, random):
        families.setdefault(family, []).append(adversary.evaluate_centers(centers))
    if attack_step_count:
        starts = [candidate for candidates in families.values() for candidate in candidates]
        families["tied centers"] = [adversary.find_tied_centers(attack_step_count // 4)]
        families["weak axes"] = [adversary.find_weak_axis_centers(attack_step_count // 4)]
        families["residual clusters"] = [adversary.find_residual_centers(attack_step_count // 10)]
        families["minimized by gradient steps"] = [adversary.attack(starts, -1, attack_step_count)]
        families["maximized by gradient steps"] = [adversary.attack(starts, 1, attack_step_count)]

    errors = {}
    for family, candidates in families.items():
        centers = max(candidates, key=lambda candidate: abs(candidate.error)).centers
        errors[family] = compute_coreset_error(points, output, centers)
    cost = compute_cost(points, output.centers)
    refined_cost = compute_cost(points, run_lloyd(adversary.data, output.centers, 3))
    return Evaluation(errors, cost, float(np.median(baseline_costs)), compute_lloyd_gain(cost, refined_cost))


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="bench/evaluate", description="Checks a job's output against all its rows. Exits with 1 on a violation."
    )
    parser.add_argument("input_directory", type=Path, help="holds <region>/<site>/*.npy")
    parser.add_argument("output_directory", type=Path, help="written by `coreset run` or `coreset fetch`")
    parser.add_argument("--epsilon", type=float, default=DEFAULT_EPSILON, help="the job's epsilon")
    parser.add_argument("--seed", type=int, default=0, help="of the baseline and the adversary")
    parser.add_argument("--steps", type=int, default=ATTACK_STEP_COUNT, help="gradient steps of the longest attack")
    arguments = parser.parse_args()
    points, output = read_input(arguments.input_directory), read_output(arguments.output_directory)
    k = len(output.centers)
    print(f"{len(points):,} x {points.shape[1]} rows, k = {k}, {len(output.points):,} coreset rows", flush=True)
    evaluation = evaluate_output(points, output, k, arguments.seed, arguments.steps)
    print(evaluation)
    sys.exit("\n".join(check_output(output, len(points), k) + evaluation.list_violations(arguments.epsilon)) or None)


if __name__ == "__main__":
    main()
