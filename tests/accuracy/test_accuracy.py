"""The accuracy floor on every kind of data, against the adversary."""

import numpy as np
import pytest

from harness.adversary import Adversary
from harness.application_kinds import APPLICATION_KINDS
from harness.data_kinds import DATA_KINDS, ZERO_COST_KINDS, generate_dataset
from harness.datasets import Shape
from harness.evaluation import ATTACK_STEP_COUNT, check_output, compute_coreset_error, evaluate_output
from harness.product import DEFAULT_EPSILON, run_dataset
from harness.structured_kinds import STRUCTURED_KINDS, generate_ulp_clusters

SEEDS = range(20)
SEPARATELY_TESTED_KINDS = [
    *ZERO_COST_KINDS,
    *STRUCTURED_KINDS,
    *APPLICATION_KINDS,
    "fashion_mnist",
    "image_patches",
    "nightly",
]
SYNTHETIC_KINDS = [kind for kind in DATA_KINDS if kind not in SEPARATELY_TESTED_KINDS]
SWEEP_KINDS = ["unclustered", "outlier_site"]


def mark_large(*values):
    return pytest.param(*values, marks=pytest.mark.large)


@pytest.fixture
def assert_floor(run_dataset, record_property):
    def run_and_assert(kind, shape, seed=0, epsilon=DEFAULT_EPSILON, attack_step_count=ATTACK_STEP_COUNT):
        dataset = generate_dataset(kind, shape, seed)
        output = run_dataset(dataset, seed=seed, epsilon=epsilon)
        evaluation = evaluate_output(dataset.points, output, shape.k, seed, attack_step_count)
        for name in ("max_error", "cost_ratio", "lloyd_gain"):
            record_property(name, getattr(evaluation, name))
        violations = check_output(output, len(dataset.points), shape.k) + evaluation.list_violations(epsilon)
        assert not violations, (
            f"{violations}\n{evaluation}\nTo reproduce:\n"
            f"bench/generate {kind} IN --row-count {shape.row_count} --dimension {shape.dimension} --k {shape.k} "
            f"--seed {seed}\n"
            f"build/bin/coreset run IN --k {shape.k} --epsilon {epsilon} --seed {seed} --output-directory OUT\n"
            f"bench/evaluate IN OUT --epsilon {epsilon} --seed {seed} --steps {attack_step_count}"
        )
        assert len(output.centers) == shape.k
        return output

    return run_and_assert


@pytest.mark.parametrize("kind", SYNTHETIC_KINDS)
@pytest.mark.parametrize("seed", [0, *map(mark_large, SEEDS[1:])])
def test_floor_holds_against_gradient_attack(assert_floor, kind, seed):
    output = assert_floor(kind, Shape(), seed)

    assert output.report["reservoir_row_count"] < Shape().row_count / 2


@pytest.mark.parametrize("kind", SYNTHETIC_KINDS)
@pytest.mark.parametrize("seed", SEEDS[1:])
def test_floor_holds_on_fixed_center_sets(assert_floor, kind, seed):
    assert_floor(kind, Shape(row_count=60_000, dimension=32, k=8), seed, attack_step_count=0)


@pytest.mark.parametrize("kind", APPLICATION_KINDS)
def test_floor_holds_on_application_data(assert_floor, kind):
    assert_floor(kind, Shape(row_count=80_000, dimension=40, k=20), attack_step_count=20)


@pytest.mark.parametrize("seed", SEEDS[:5])
@pytest.mark.parametrize("dimension", [2, 4])
def test_centers_are_good_on_few_dimensions_at_a_large_epsilon(assert_floor, dimension, seed):
    """Such data has many local optima, and a small coreset does not rank them correctly."""
    assert_floor("sphere_4", Shape(200_000, dimension, 20), seed, epsilon=0.1, attack_step_count=0)


@pytest.mark.parametrize("kind", ZERO_COST_KINDS)
@pytest.mark.parametrize("seed", SEEDS)
def test_at_most_k_distinct_rows_are_returned_exactly(run_dataset, kind, seed):
    dataset = generate_dataset(kind, Shape(row_count=60_000), seed)
    expected_rows, expected_counts = np.unique(dataset.points, axis=0, return_counts=True)

    output = run_dataset(dataset, seed=seed)

    assert check_output(output, len(dataset.points), dataset.k) == []
    np.testing.assert_array_equal(np.unique(output.centers, axis=0), expected_rows)
    coreset_rows, row_indexes = np.unique(output.points, axis=0, return_inverse=True)
    np.testing.assert_array_equal(coreset_rows, expected_rows)
    np.testing.assert_allclose(np.bincount(row_indexes, output.weights), expected_counts, rtol=1e-9)
    assert output.report["center_count"] == len(expected_rows)
    assert output.report["estimated_cost"] == 0


@pytest.mark.parametrize(
    ("kind", "shape", "epsilon"),
    [
        ("unclustered", Shape(500_000, 8, 60), 0.05),
        ("unclustered", Shape(400_000, 17, 100), 0.1),
        ("overlapping_clusters", Shape(400_000, 48, 60), 0.05),
        ("distant_tight_clusters", Shape(500_000, 24, 60), 0.05),
    ],
    ids=str,
)
def test_floor_holds_above_the_minimum_coreset_size(assert_floor, kind, shape, epsilon):
    """At small k, the coreset's minimum size gives each center extra rows. These cases get none."""
    assert_floor(kind, shape, epsilon=epsilon)


@pytest.mark.parametrize(
    ("kind", "shape"),
    [
        ("image_patches", Shape(200_000, 64, 20)),
        ("few_far_rows", Shape(2_000_000, 24, 12)),
        ("duplicates", Shape(3_000_000, 24, 12)),
    ],
    ids=str,
)
def test_floor_holds_on_larger_data(assert_floor, kind, shape):
    assert_floor(kind, shape, attack_step_count=ATTACK_STEP_COUNT if kind == "image_patches" else 0)


@pytest.mark.parametrize(
    ("kind", "shape", "epsilon", "attack_step_count"),
    [
        mark_large("equidistant_4k", Shape(120_000, 256, 24), 0.05, 100),
        ("equidistant_4k", Shape(120_000, 256, 24), 0.1, 0),
        ("one_hot_noisy", Shape(150_000, 128, 64), 0.1, 0),
        ("one_hot_noisy", Shape(100_000, 256, 24), 0.05, 10),
        ("one_hot_8_fields", Shape(100_000, 256, 24), 0.05, 0),
        ("rotated_one_hot_2_fields", Shape(100_000, 64, 24), 0.05, 60),
        ("rotated_noisy_3_fields", Shape(150_000, 64, 24), 0.05, 60),
        ("sums_of_3_in_3k", Shape(120_000, 128, 24), 0.05, 60),
        ("distinct_rows_50k", Shape(60_000, 64, 24), 0.05, 100),
        ("sphere_8", Shape(200_000, 64, 24), 0.05, 60),
        ("cheap_regions", Shape(200_000, 64, 24), 0.05, 60),
        ("duplicates_in_16_regions", Shape(60_000, 208, 24), 0.05, 30),
        mark_large("sums_of_8_in_10k", Shape(240_000, 256, 24), 0.05, ATTACK_STEP_COUNT),
        mark_large("rotated_one_hot_8_fields", Shape(240_000, 128, 24), 0.05, ATTACK_STEP_COUNT),
        mark_large("rank_32_one_region", Shape(1_000_000, 64, 100), 0.05, 100),
        ("ulp_0.5", Shape(100_000, 64, 24), 0.05, 10),
        ("ulp_1", Shape(100_000, 64, 24), 0.05, 10),
        ("ulp_3", Shape(100_000, 64, 24), 0.05, 10),
    ],
    ids=str,
)
def test_floor_holds_with_structure_inside_clusters(assert_floor, kind, shape, epsilon, attack_step_count):
    assert_floor(kind, shape, seed=100, epsilon=epsilon, attack_step_count=attack_step_count)


@pytest.mark.parametrize("ulp_count", [3, 5, 8])
def test_noise_that_rounding_keeps_stays_within_its_share_of_epsilon(ulp_count):
    dataset = generate_ulp_clusters(ulp_count, Shape(100_000, 128, 12), np.random.default_rng(1))
    output = run_dataset(dataset, epsilon=DEFAULT_EPSILON, seed=1)

    error = compute_coreset_error(dataset.points, output, output.centers.astype(np.float64))

    assert abs(error) <= 0.1 * DEFAULT_EPSILON


@pytest.mark.parametrize(
    ("kind", "shape", "epsilon"),
    [
        ("sign_bits", Shape(150_000, 48, 96), 0.05),
        ("few_flags", Shape(300_000, 128, 32), 0.02),
        ("one_hot_8_fields", Shape(400_000, 64, 20), 0.02),
        ("constant_30_percent", Shape(1_000_000, 40, 20), 0.01),
        ("numbers_and_category", Shape(100_000, 200, 100), 0.05),
        ("numbers_and_strong_category", Shape(100_000, 200, 100), 0.05),
        ("numbers_and_strong_category", Shape(100_000, 256, 129), 0.1),
        ("mixed_record_types", Shape(100_000, 200, 101), 0.05),
        ("rank_32_one_region", Shape(300_000, 256, 20), 0.02),
        ("two_fields", Shape(100_000, 256, 200), 0.1),
    ],
    ids=str,
)
def test_centers_constructed_against_the_quantizer_stay_within_epsilon(run_dataset, kind, shape, epsilon):
    dataset = generate_dataset(kind, shape, 0)
    output = run_dataset(dataset, seed=0, epsilon=epsilon)
    adversary = Adversary(dataset.points, output, output.centers.astype(np.float64), shape.k, np.random.default_rng(0))

    candidates = [
        adversary.find_tied_centers(step_count=0),
        adversary.find_weak_axis_centers(step_count=10),
        adversary.find_residual_centers(step_count=10),
    ]

    assert check_output(output, shape.row_count, shape.k) == []
    for candidate in candidates:
        assert abs(compute_coreset_error(dataset.points, output, candidate.centers)) <= epsilon


@pytest.mark.large
@pytest.mark.parametrize("epsilon", [0.05, 0.1])
@pytest.mark.parametrize(
    ("kind", "shape"),
    [
        ("fashion_mnist", Shape(k=10)),
        ("fashion_mnist", Shape(k=50)),
        ("image_patches", Shape(2_000_000, 256, 200)),
        *((kind, Shape(1_000_000, 256, 100)) for kind in SYNTHETIC_KINDS),
    ],
    ids=str,
)
def test_floor_holds_in_high_dimension(assert_floor, kind, shape, epsilon):
    assert_floor(kind, shape, epsilon=epsilon)


@pytest.mark.parametrize("kind", SWEEP_KINDS)
@pytest.mark.parametrize("epsilon", [mark_large(0.01), mark_large(0.02), 0.1, 0.2])
def test_floor_holds_at_each_epsilon(assert_floor, kind, epsilon):
    row_count = max(150_000, round(300 / epsilon**2))
    assert_floor(kind, Shape(row_count, 48, 12 if epsilon < 0.1 else 40), epsilon=epsilon)


@pytest.mark.parametrize("kind", SWEEP_KINDS)
@pytest.mark.parametrize("k", [1, 2, 5, mark_large(50), mark_large(500)])
def test_floor_holds_at_each_k(assert_floor, kind, k):
    assert_floor(kind, Shape(max(100_000, 6000 * k), 48, k))


@pytest.mark.parametrize("kind", SWEEP_KINDS)
@pytest.mark.parametrize("dimension", [1, 2, 8, 16, 17, mark_large(256), mark_large(1024)])
def test_floor_holds_at_each_dimension(assert_floor, kind, dimension):
    assert_floor(kind, Shape(dimension=dimension))
