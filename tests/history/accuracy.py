"""Compares a job's coreset and centers with all of its rows."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from sklearn.cluster import KMeans

from history.analytics import Matrix, compute_squared_distances
from history.model import Job
from history.operations import Json, Violation

MAX_COST_RATIO = 1.01


@dataclass(frozen=True)
class Accuracy:
    cost_error: float  # The largest relative difference between the coreset's cost and the rows'.
    estimate_error: float  # The relative error of the report's `estimated_cost`.
    cost_ratio: float  # The centers' cost over that of a run on one machine.


def compute_costs(points: Matrix, centers: Matrix) -> Matrix:
    return np.asarray(compute_squared_distances(points, centers).min(axis=1))


def fit_centers(points: Matrix, weights: Matrix, centers: Matrix) -> Matrix:
    """Runs weighted Lloyd iterations, which adapt the centers to the coreset's sampling error."""
    for _ in range(3):
        labels = compute_squared_distances(points, centers).argmin(axis=1)
        memberships = (labels == np.arange(len(centers))[:, None]) * weights
        memberships = memberships[memberships.any(axis=1)]
        centers = memberships @ points / memberships.sum(axis=1, keepdims=True)
    return centers


def compute_baseline_cost(rows: Matrix, k: int, is_cosine: bool) -> float:
    """Returns the median of three runs of greedy k-means++ and 25 Lloyd iterations."""
    costs = []
    for seed in range(3):
        centers = KMeans(k, max_iter=25, random_state=seed).fit(rows).cluster_centers_
        if is_cosine:
            centers /= np.linalg.norm(centers, axis=1, keepdims=True)
        costs.append(compute_costs(rows, centers).sum())
    return float(np.median(costs))


def measure_accuracy(
    job: Job, report: Json, rows: Matrix, planted_centers: Matrix, arrays: tuple[Matrix, ...]
) -> Accuracy:
    """`rows` and `planted_centers` are transformed. `arrays` holds the points, weights and centers."""
    points, weights, centers = arrays
    k, is_cosine = job.parameters["k"], job.parameters.get("metric") == "cosine"
    random_rows = np.random.default_rng(job.parameters["seed"]).choice(rows, k, replace=False)
    center_sets = [centers, centers[::2], centers[:1], planted_centers[:k], random_rows]
    center_sets += [fit_centers(points, weights, start) for start in (centers, random_rows)]
    costs = np.array([compute_costs(rows, center_set).sum() for center_set in center_sets])
    coreset_costs = np.array([weights @ compute_costs(points, center_set) for center_set in center_sets])
    return Accuracy(
        cost_error=float(np.abs(coreset_costs / costs - 1).max()),
        estimate_error=float(abs(report["estimated_cost"] * (2 if is_cosine else 1) / costs[0] - 1)),
        cost_ratio=float(costs[0] / compute_baseline_cost(rows, k, is_cosine)),
    )


def check_accuracy(job: Job, accuracy: Accuracy) -> Iterator[Violation]:
    epsilon = job.parameters["epsilon"]
    if not (accuracy.cost_error <= epsilon and accuracy.estimate_error <= epsilon):
        yield Violation("cost_error", f"{accuracy}, expected errors of at most epsilon={epsilon}")
    if not accuracy.cost_ratio <= MAX_COST_RATIO:
        yield Violation("center_quality", f"cost_ratio={accuracy.cost_ratio}, expected at most {MAX_COST_RATIO}")
