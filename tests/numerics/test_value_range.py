# ruff: noqa: F811 (tests take the imported fixture as a parameter)
"""Values at the limits of float32 give the right result, or a refusal that names the cause."""

import re

import numpy as np
import pytest
from command_cluster import (
    cluster,  # noqa: F401 (a fixture)
    export_labels,
    fetch_job,
    input_directory,  # noqa: F401 (a fixture)
    replace_rows,
    submit_job,
)
from mixture_rows import make_means, make_rows
from numpy_reference import check_coreset, compute_cost, compute_squared_distances, standardize

from harness.datasets import Dataset
from harness.product import CommandError, run_command, run_dataset

K = 10


def run_rows(rows, **options):
    sizes = [[len(rows) // 4], [len(rows) // 4, len(rows) - len(rows) // 4 * 2]]
    return run_dataset(Dataset(rows, sizes, k=K), epsilon=0.1, **options)


@pytest.mark.parametrize("dimension", [12, 40])
def test_sign_of_zero_does_not_change_the_result(dimension):
    random = np.random.default_rng(0)
    mask = np.eye(dimension, dtype=np.float32)[random.integers(dimension, size=40_000)]
    rows = np.where(mask > 0, mask, mask * random.standard_normal(mask.shape, np.float32))
    assert np.signbit(rows).any()

    output = run_rows(rows)

    assert len(output.points) <= 2 * dimension
    assert output.report["digest"] == run_rows(mask).report["digest"]


def make_filled_rows(dimension, fill_value, row_count=40_000):
    """Unit-variance clusters with `fill_value` in three rows."""
    rows = make_rows(make_means(0, 3 * K, dimension) / 4, row_count, 0)
    rows[[5, row_count // 3, row_count - 1], [0, 1, 2]] = fill_value
    return rows


def solve_rows(directory, rows):
    np.save(directory / "points.npy", rows)
    run_command("solve", k=K, points=directory / "points.npy", output=directory / "centers.npy")
    return np.load(directory / "centers.npy")


@pytest.mark.parametrize("dimension", [4, 40, 200])
def test_fill_value_below_the_limit_gives_the_cost_of_a_moderate_one(tmp_path, dimension):
    rows, moderate_rows = make_filled_rows(dimension, 2e30), make_filled_rows(dimension, 1e6)
    expected_cost = compute_cost(moderate_rows, run_rows(moderate_rows).centers)

    output = run_rows(rows)

    assert compute_cost(rows, output.centers) < 1.02 * expected_cost
    assert compute_cost(output.points, output.centers, output.weights) == pytest.approx(expected_cost, rel=0.05)
    assert compute_cost(rows, solve_rows(tmp_path, rows)) < 1.02 * expected_cost


@pytest.mark.parametrize("dimension", [4, 40, 200])
@pytest.mark.parametrize("fill_value", [2.1e31, 9.97e36, -3.4e38])
def test_fill_value_above_the_limit_is_refused_by_name(tmp_path, dimension, fill_value):
    rows = make_filled_rows(dimension, fill_value)
    expected_message = re.escape(f"max_magnitude={abs(fill_value):.3g}") + ".*fill values"

    with pytest.raises(CommandError, match=expected_message):
        run_rows(rows)
    with pytest.raises(CommandError, match=expected_message):
        solve_rows(tmp_path, rows[:2000])


@pytest.mark.parametrize("dimension", [4, 40, 200])
def test_k_distinct_rows_beside_a_fill_value_are_exact(tmp_path, dimension):
    distinct_rows = make_filled_rows(dimension, 3.4e38, K)
    counts = [1, 1, 2, 5, 30, 300, 3_000, 20_000, 30_000, 40_000]
    rows = np.random.default_rng(0).permutation(np.repeat(distinct_rows, counts, axis=0))

    output = run_rows(rows)

    assert compute_cost(distinct_rows, output.centers) == 0
    assert sorted(output.report["cluster_sizes"]) == pytest.approx(counts)
    assert compute_cost(distinct_rows, solve_rows(tmp_path, rows)) == 0


def test_solve_does_not_take_rows_that_scaling_rounds_to_zero_for_equal(tmp_path):
    rows = make_filled_rows(4, 1, 2000) * np.float32(1e-25)
    rows[0, 0] = 3.4e38

    np.testing.assert_array_equal(solve_rows(tmp_path, rows[:K]), rows[:K])
    with pytest.raises(CommandError, match="fill values"):
        solve_rows(tmp_path, rows)


def test_underflow_inside_more_than_k_clusters_is_not_refused():
    random = np.random.default_rng(0)
    rows = np.eye(12)[random.integers(12, size=40_000)] + 1e-30 * random.random((40_000, 12))

    output = run_rows(rows)

    assert compute_cost(rows, output.centers) == pytest.approx(output.report["estimated_cost"], rel=0.02)


def test_standardization_accepts_a_fill_value():
    rows = make_filled_rows(40, 3.4e38)

    check_coreset(run_rows(rows, standardize=True), standardize(rows))


@pytest.mark.parametrize("fill_count", [1, 2 * K])
def test_assign_labels_ordinary_rows_beside_fill_values(cluster, tmp_path, fill_count):
    rows = np.tile(make_means(0, K - 1, 6).astype(np.float32), (100, 1))
    rows[:fill_count, 0] = 3.4e38 / np.arange(1, fill_count + 1)
    replace_rows(cluster, tmp_path / "filled", rows)
    job_id = submit_job(cluster, k=K)

    report = cluster.run_json("assign", job_id)

    table = export_labels(cluster, report["job_id"])
    distances = np.sqrt(compute_squared_distances(rows, fetch_job(cluster, job_id).centers))
    np.testing.assert_array_equal(table["label"], distances.argmin(axis=1))
    np.testing.assert_allclose(table["distance"], distances.min(axis=1), rtol=1e-5)


def make_rows_with_id_column(id_count, scale, row_count=40_000):
    rows = np.random.default_rng(0).standard_normal((row_count, 40), np.float32)
    rows[:, 0] = scale * (np.arange(row_count) % id_count)
    return rows


@pytest.mark.parametrize("scale", [1e17, 1e20])
def test_column_that_hides_the_others_from_sketches_is_refused(scale):
    with pytest.raises(CommandError, match=r"cannot sample accurately.*ID columns"):
        run_rows(make_rows_with_id_column(3, scale))


@pytest.mark.parametrize(("id_count", "scale", "row_count"), [(3, 1e13, 40_000), (2 * K, 1e20, 40_000), (3, 1e20, 200)])
def test_large_column_is_accepted_if_sketches_hide_nothing_that_matters(id_count, scale, row_count):
    rows = make_rows_with_id_column(id_count, scale, row_count)

    check_coreset(run_rows(rows), rows)
