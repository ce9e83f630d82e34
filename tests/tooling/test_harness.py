"""Tests of the oracle, the baseline and the adversary themselves. They do not run the product."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy.spatial.distance import cdist
from sklearn.cluster import KMeans

from harness import accuracy
from harness.anchor_index import AnchorIndex
from harness.baseline import fit_centers, run_lloyd
from harness.data_kinds import DATA_KINDS, generate_dataset
from harness.datasets import Shape
from harness.evaluation import evaluate_output
from harness.oracle import assign_rows, compute_cost
from harness.product import JobOutput

SMALL_SHAPE = Shape(row_count=4000, dimension=16, k=12)
SYNTHETIC_KINDS = [kind for kind in DATA_KINDS if kind not in ("fashion_mnist", "nightly")]


@pytest.mark.parametrize("kind", SYNTHETIC_KINDS)
def test_oracle_and_anchor_index_match_direct_distances(kind):
    points = generate_dataset(kind, SMALL_SHAPE, seed=0).points
    random = np.random.default_rng(0)
    weights = random.uniform(1, 100, len(points))
    centers = points[random.choice(len(points), 40)].astype(np.float64)
    expected_costs = cdist(points, centers, "sqeuclidean").min(axis=1)

    np.testing.assert_allclose(assign_rows(points, centers)[1], expected_costs, rtol=1e-9)
    moments = AnchorIndex(points, weights, fit_centers(points, None, 12, random)).compute_moments(centers)
    np.testing.assert_allclose(moments.total_cost, expected_costs @ weights, rtol=1e-12)
    np.testing.assert_allclose(moments.weights.sum(), weights.sum(), rtol=1e-12)


def test_lloyd_iterations_match_scikit_learn():
    points = generate_dataset("overlapping_clusters", SMALL_SHAPE, seed=0).points.astype(np.float64)
    seeds = points[:12]
    expected_centers = KMeans(12, init=seeds, n_init=1, max_iter=5, tol=0).fit(points).cluster_centers_

    np.testing.assert_allclose(run_lloyd(AnchorIndex(points, None, seeds), seeds, 5), expected_centers, atol=1e-4)


def test_baseline_is_as_good_as_scikit_learn():
    points = generate_dataset("more_clusters_than_k", SMALL_SHAPE, seed=0).points.astype(np.float64)
    costs = [compute_cost(points, fit_centers(points, None, 12, np.random.default_rng(seed))) for seed in range(40)]
    expected_costs = [KMeans(12, n_init=1, max_iter=25, random_state=seed).fit(points).inertia_ for seed in range(40)]

    assert np.mean(costs) == pytest.approx(np.mean(expected_costs), rel=0.02)


def evaluate_rows(dataset, row_indexes, attack_step_count):
    centers = fit_centers(dataset.points, None, dataset.k, np.random.default_rng(0))
    weights = np.full(len(row_indexes), len(dataset.points) / len(row_indexes))
    output = JobOutput(dataset.points[row_indexes], weights, centers, report={})
    return evaluate_output(dataset.points, output, dataset.k, attack_step_count=attack_step_count)


def test_data_is_an_exact_coreset_of_itself():
    dataset = generate_dataset("mixture", SMALL_SHAPE, seed=0)

    assert evaluate_rows(dataset, np.arange(len(dataset.points)), attack_step_count=20).max_error < 1e-12


def test_adversary_refutes_a_small_sample_that_passes_on_the_solution():
    dataset = generate_dataset("unclustered", Shape(row_count=20_000), seed=0)

    errors = evaluate_rows(dataset, np.arange(100 * dataset.k), attack_step_count=200).errors

    assert abs(errors["baseline centers"]) < 0.02
    assert errors["minimized by gradient steps"] < -0.07
    assert errors["maximized by gradient steps"] > 0.07


def test_center_sets_refute_a_sample_without_the_outliers():
    dataset = generate_dataset("outlier_site", SMALL_SHAPE, seed=0)

    assert evaluate_rows(dataset, np.arange(3000), attack_step_count=0).errors["omitted outliers"] < -0.3


def test_shards_of_the_accuracy_command_run_each_selected_case_once(tmp_path, monkeypatch, capsys):
    measured_names = []

    def measure_case(case):
        measured_names.append(case.name)
        return {"max_error": 0.0123, "cost_ratio": 1.0, "lloyd_gain": 0.0, "violations": []}

    monkeypatch.setattr(accuracy, "measure_case", measure_case)
    monkeypatch.setattr(accuracy, "ProcessPoolExecutor", ThreadPoolExecutor)

    def run_accuracy(*options):
        monkeypatch.setattr("sys.argv", ["accuracy", str(tmp_path), "--filter=^mixture-", *options])
        with pytest.raises(SystemExit) as exit_info:
            accuracy.main()
        assert exit_info.value.code is None

    for shard_index in range(2):
        run_accuracy("--shard-count=2", f"--shard-index={shard_index}")
        assert len(set(measured_names)) == len(measured_names) == 2 * (shard_index + 1)
    run_accuracy()

    assert len(measured_names) == 4
    assert "| `mixture` | 1.23% | 1.23% | 1.23% | 1.23% | 1.0000 | 0.00% |" in capsys.readouterr().out
