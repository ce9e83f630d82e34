"""Small versions of the suites `fields`, `index` and `regressions`, whose data targets one part of the algorithm."""

import numpy as np
import pytest

from harness.accuracy_case import measure_planted_errors
from harness.accuracy_suites import INDEX_KINDS
from harness.adversary import Adversary
from harness.baseline import fit_centers, run_lloyd, seed_centers
from harness.data_kinds import generate_dataset
from harness.datasets import Shape, split_unevenly
from harness.evaluation import MAX_COST_RATIO, check_output
from harness.field_kinds import FIELD_KINDS, draw_noise
from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON

FIELD_SHAPES = {"weak_one_hot": Shape(25_000, 1024, 32), "weak_field_on_fixed_axes": Shape(50_000, 256, 32)}


@pytest.mark.parametrize("kind", FIELD_KINDS)
def test_ascents_from_an_uncalibrated_field_stay_within_epsilon(run_dataset, kind):
    dataset = generate_dataset(kind, FIELD_SHAPES.get(kind, Shape(100_000, 64, 32)), seed=0)

    output = run_dataset(dataset)

    assert check_output(output, len(dataset.points), dataset.k) == []
    assert max(map(abs, measure_planted_errors(dataset, output, step_count=15).values())) <= DEFAULT_EPSILON


def test_centers_that_abandon_the_outliers_stay_within_the_estimated_error(run_dataset):
    dataset = generate_dataset("fields_and_outliers", Shape(100_000, 256, 32), seed=0)

    output = run_dataset(dataset)

    error = max(map(abs, measure_planted_errors(dataset, output, step_count=20).values()))
    assert error <= min(0.85 * DEFAULT_EPSILON, output.report["accuracy"]["estimated_error"])


def test_centers_on_weak_topics_cost_as_little_as_the_baseline(run_dataset):
    dataset = generate_dataset("weak_topics", Shape(130_000, 256, 32), seed=0)
    baseline_centers = fit_centers(dataset.points, None, dataset.k, np.random.default_rng(0))

    centers = run_dataset(dataset).centers

    assert compute_cost(dataset.points, centers) <= MAX_COST_RATIO * compute_cost(dataset.points, baseline_centers)


@pytest.mark.parametrize("seed", range(3))
def test_calibration_does_not_distort_clusters_with_costly_tied_rows(run_dataset, seed):
    dataset = generate_dataset("tied_missing_values", Shape(200_000, 24, 20), seed)

    output = run_dataset(dataset)

    adversary = Adversary(dataset.points, output, output.centers, dataset.k, np.random.default_rng(0))
    assert adversary.anneal(output.centers, -1, 10).error >= -output.report["accuracy"]["estimated_error"]


def test_standardized_warm_start_on_fewer_distinct_rows_than_k_has_no_cost(run_dataset, tmp_path):
    random = np.random.default_rng(0)
    dataset = split_unevenly(random.random((100_000, 7)) < 0.01, k=100)
    np.save(tmp_path / "initial.npy", (random.random((100, 7)) < 0.1) + random.normal(0, 0.01, (100, 7)))

    output = run_dataset(dataset, standardize=True, initial_centers=tmp_path / "initial.npy")

    assert output.report["estimated_cost"] == 0


def test_warm_start_converges_after_tight_clusters_shift_by_many_radii(run_dataset, tmp_path):
    random = np.random.default_rng(0)
    means = random.normal(0, 1, (24, 8))
    points = np.vstack([np.repeat(means, 2000, axis=0), means + random.normal(0, 0.001, means.shape)])
    dataset = split_unevenly(points, k=24)
    np.save(tmp_path / "initial.npy", means + random.normal(0, 0.1, means.shape))

    output = run_dataset(dataset, initial_centers=tmp_path / "initial.npy")

    assert compute_cost(dataset.points, output.centers) <= MAX_COST_RATIO * compute_cost(dataset.points, means)


def test_warm_start_from_unrelated_centers_needs_one_attempt(run_dataset, tmp_path):
    random = np.random.default_rng(0)
    points = draw_noise(random, 50, 128)[random.integers(50, size=150_000)] + 0.6 * draw_noise(random, 150_000, 128)
    np.save(tmp_path / "initial.npy", draw_noise(random, 50, 128))

    output = run_dataset(split_unevenly(points, k=50), initial_centers=tmp_path / "initial.npy")

    assert output.report["accuracy"]["attempt_count"] == 1


@pytest.mark.parametrize("kind", INDEX_KINDS)
def test_floor_holds_with_more_rows_than_the_first_index_sample(run_dataset, kind):
    dataset, random = generate_dataset(kind, Shape(800_000, 20, 16), seed=0), np.random.default_rng(0)
    points = dataset.transform_points()

    output = run_dataset(dataset, **dataset.job_options)

    adversary = Adversary(points, output, output.centers, dataset.k, random)
    baseline_centers = run_lloyd(adversary.data, seed_centers(points, None, dataset.k, random), 10)
    moments = adversary.data.compute_moments(baseline_centers)
    subsets = [np.delete(baseline_centers, index, axis=0) for index in np.argsort(moments.weights)[:8]]
    random_rows = points[random.integers(len(points), size=dataset.k)].astype(np.float64)
    assert check_output(output, len(points), dataset.k) == []
    assert adversary.data.compute_moments(output.centers).total_cost <= MAX_COST_RATIO * moments.total_cost
    for centers in (output.centers, baseline_centers, random_rows, *subsets, *dataset.attack_starts):
        assert abs(adversary.evaluate_centers(centers).error) <= DEFAULT_EPSILON


@pytest.mark.parametrize("seed", range(4))
def test_centers_go_to_the_heaviest_of_several_rare_sentinel_groups(run_dataset, seed):
    group_sizes, sentinel = [251, 204, 228, 206, 206, 216, 231, 228], 2.0**31
    random = np.random.default_rng(0)
    points = random.normal(size=(1_000_000, len(group_sizes)))
    points[np.arange(sum(group_sizes)), np.repeat(range(len(group_sizes)), group_sizes)] = sentinel
    dataset = split_unevenly(random.permutation(points), k=5)

    centers = run_dataset(dataset, epsilon=0.02, seed=seed).centers

    assert compute_cost(dataset.points, centers) / sentinel**2 <= MAX_COST_RATIO * sum(sorted(group_sizes)[:4])
