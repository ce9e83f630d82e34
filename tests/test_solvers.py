"""`coreset solve` on its own, and another library's solver on an exported coreset."""

import numpy as np
import pytest
from sklearn.cluster import KMeans

from harness.baseline import fit_centers
from harness.data_kinds import generate_dataset
from harness.datasets import Shape
from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON, run_command


@pytest.mark.parametrize("kind", ["mixture", "overlapping_clusters", "distant_tight_clusters", "overflowing_squares"])
def test_solve_matches_the_weighted_baseline(tmp_path, kind):
    k, random = 50, np.random.default_rng(0)
    points = generate_dataset(kind, Shape(20_000, 32, k), seed=0).points
    weights = random.lognormal(0, 2, len(points))
    paths = {name: tmp_path / f"{name}.npy" for name in ("points", "weights", "output")}
    np.save(paths["points"], points)
    np.save(paths["weights"], weights)

    run_command("solve", k=k, **paths)

    centers = np.load(paths["output"])
    baseline_costs = [compute_cost(points, fit_centers(points, weights, k, random), weights) for _ in range(3)]
    assert len(np.unique(centers, axis=0)) == k
    assert compute_cost(points, centers, weights) <= MAX_COST_RATIO * np.median(baseline_costs)


@pytest.mark.parametrize("kind", ["overlapping_clusters", "outlier_site", "image_patches"])
def test_scikit_learn_on_the_coreset_is_within_epsilon_of_itself_on_all_rows(run_dataset, kind):
    dataset = generate_dataset(kind, Shape(), seed=0)
    output = run_dataset(dataset)

    def compute_median_cost(points, weights):
        models = [KMeans(dataset.k, random_state=seed).fit(points, sample_weight=weights) for seed in range(9)]
        return np.median([compute_cost(dataset.points, model.cluster_centers_) for model in models])

    expected_cost = compute_median_cost(dataset.points, None)
    assert compute_median_cost(output.points, output.weights) <= (1 + DEFAULT_EPSILON) * expected_cost
