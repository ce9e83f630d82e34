"""Ascents from center sets that the author of the data knows. They keep a start's partition nearly intact."""

from dataclasses import dataclass

import numpy as np

from harness.adversary import MOMENTUM, Adversary, Candidate, normalize_rows
from harness.arrays import FloatArray
from harness.oracle import compute_ratio

RADIAL_DAMPING = 0.8  # A large radial step leaves a center without rows.


@dataclass(frozen=True)
class StepRule:
    """A center's step is `size` times the RMS distance, times its relative weight to the power `weight_exponent`."""

    size: float
    weight_exponent: float = 0
    preserves_norms: bool = False


STEP_RULES = (StepRule(0.25), StepRule(0.03), StepRule(0.1, weight_exponent=-0.5), StepRule(0.05, preserves_norms=True))


def _run_ascent(adversary: Adversary, start: FloatArray, sign: int, step_count: int, rule: StepRule) -> Candidate:
    centers, velocity, best = start, np.zeros(start.shape), Candidate(start, -sign * np.inf)
    for step in range(step_count + 1):
        expected, actual = adversary.data.compute_moments(centers), adversary.coreset.compute_moments(centers)
        ratio = compute_ratio(actual.total_cost, expected.total_cost)
        if sign * (ratio - 1) > sign * best.error:
            best = Candidate(centers, ratio - 1)
        if step == 0:
            radius, weights = (expected.total_cost / expected.weights.sum()) ** 0.5, expected.weights
        gradient = ratio * expected.residual_sums - actual.residual_sums
        radial = normalize_rows(centers if rule.preserves_norms else expected.residual_sums)
        gradient -= (1 if rule.preserves_norms else RADIAL_DAMPING) * radial * np.vecdot(radial, gradient)[:, None]
        velocity, weights = MOMENTUM * velocity + normalize_rows(gradient), 0.9 * weights + 0.1 * expected.weights
        scales = (weights / weights.mean()).clip(0.01)[:, None] ** rule.weight_exponent
        centers = centers + sign * rule.size * (1 - step / (step_count + 1)) * radius * scales * velocity
        if rule.preserves_norms:
            centers = normalize_rows(centers) * np.linalg.norm(start, axis=1, keepdims=True)
    return best


def _apply_sign_step(adversary: Adversary, start: FloatArray, sign: int) -> FloatArray:
    """A line search along the signs of the errors of the clusters' means, in the columns with more than the mean error.

    On one-hot columns this is the largest step that preserves the labels. Centers with an outlying norm are fixed.
    """
    expected, actual = adversary.data.compute_moments(start), adversary.coreset.compute_moments(start)
    errors = expected.residual_sums * (actual.weights / expected.weights.clip(1))[:, None] - actual.residual_sums
    column_errors, norms = np.square(errors).sum(axis=0), np.linalg.norm(start, axis=1, keepdims=True)
    direction = sign * np.sign(errors) * (column_errors > column_errors.mean()) * (norms < 1.2 * np.median(norms))
    candidates = (adversary.evaluate_centers(start + size * np.median(norms) * direction) for size in (0.1, 0.25, 0.4))
    return max(candidates, key=lambda candidate: sign * candidate.error).centers


def attack_starts(adversary: Adversary, starts: list[FloatArray], sign: int, step_count: int) -> Candidate:
    """Screens every start with every step rule, then continues the best pair for `step_count` steps."""
    trials = [
        (_run_ascent(adversary, start, sign, step_count // 10, rule), rule)
        for start in (*starts, _apply_sign_step(adversary, starts[0], sign))
        for rule in STEP_RULES
    ]
    best, rule = max(trials, key=lambda trial: sign * trial[0].error)
    return _run_ascent(adversary, best.centers, sign, step_count, rule)
