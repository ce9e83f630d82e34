"""`coreset solve` on its own, and another library's solver on an exported coreset."""

import re

import numpy as np
import pytest
from sklearn.cluster import KMeans

from harness.baseline import fit_centers
from harness.data_kinds import generate_dataset
from harness.datasets import Shape, split_unevenly
from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON, CommandError, run_command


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


@pytest.mark.parametrize(
    ("kind", "shape", "k"), [("equidistant_1.25k", Shape(16_000, 128, 160), 160), ("mixture", Shape(30_000, 32, 12), 5)]
)
def test_solve_matches_the_best_baseline_run_with_fewer_centers_than_clusters(tmp_path, kind, shape, k):
    points, random = generate_dataset(kind, shape, seed=100).points, np.random.default_rng(0)
    np.save(tmp_path / "points.npy", points)
    expected_cost = min(compute_cost(points, fit_centers(points, None, k, random)) for _ in range(3))

    for seed in range(3):
        run_command("solve", k=k, seed=seed, points=tmp_path / "points.npy", output=tmp_path / "centers.npy")
        assert compute_cost(points, np.load(tmp_path / "centers.npy")) <= MAX_COST_RATIO * expected_cost


@pytest.mark.parametrize(
    ("points", "expected_message"),
    [
        (np.array([[0.0], [np.nan], [2.0]]), "row 1: column 0 is NaN"),
        (np.r_[[[0]], 1e12 + np.random.default_rng(0).random((1000, 1))], "float32 cannot resolve"),
        (np.zeros((1, 1)), "k=2 exceeds row_count=1"),
    ],
)
def test_solve_refuses_invalid_points_and_suggests_only_its_own_options(tmp_path, points, expected_message):
    np.save(tmp_path / "points.npy", points)

    with pytest.raises(CommandError, match=expected_message) as error:
        run_command("solve", k=2, points=tmp_path / "points.npy", output=tmp_path / "centers.npy")

    option_pattern = r"--[a-z-]+"
    own_options = re.findall(option_pattern, run_command("solve", help=True))
    assert set(re.findall(option_pattern, error.value.stderr)) <= set(own_options)
    assert error.value.exit_status == 2
    assert not (tmp_path / "centers.npy").exists()


@pytest.mark.parametrize("kind", ["overlapping_clusters", "outlier_site", "image_patches"])
def test_scikit_learn_on_the_coreset_is_within_epsilon_of_itself_on_all_rows(run_dataset, kind):
    dataset = generate_dataset(kind, Shape(), seed=0)
    output = run_dataset(dataset)

    def compute_median_cost(points, weights):
        models = [KMeans(dataset.k, random_state=seed).fit(points, sample_weight=weights) for seed in range(9)]
        return np.median([compute_cost(dataset.points, model.cluster_centers_) for model in models])

    expected_cost = compute_median_cost(dataset.points, None)
    assert compute_median_cost(output.points, output.weights) <= (1 + DEFAULT_EPSILON) * expected_cost


def test_centers_of_a_small_job_are_the_means_of_their_rows(run_dataset):
    labels = np.arange(300) % 2
    rows = (np.random.default_rng(0).standard_normal((len(labels), 64)) + 5 * labels[:, None]).astype(np.float32)

    centers = run_dataset(split_unevenly(rows, 2)).centers

    expected_centers = [rows[labels == label].mean(axis=0, dtype=np.float64) for label in (0, 1)]
    np.testing.assert_allclose(centers[centers[:, 0].argsort()], expected_centers, atol=1e-6)
