# ruff: noqa: F811 (tests take the imported fixture as a parameter)
"""Clusters that are a few float32 values wide, whose centers must lie between those values."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from command_cluster import (
    cluster,  # noqa: F401 (a fixture)
    export_labels,
    fetch_job,
    submit_job,
    write_sites,
)
from numpy_reference import check_labels, normalize
from scipy.spatial.distance import cdist

from harness.baseline import fit_centers
from harness.data_kinds import generate_dataset
from harness.datasets import Shape, split_unevenly
from harness.evaluation import MAX_COST_RATIO, check_output, evaluate_output
from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON, run_command

CLUSTER_SHAPE = Shape(100_000, 24, 24)


def make_low_rank_rows(shape, offsets):
    """Rank 8, unit variance per column, and one of `offsets` added to all columns of a row."""
    random = np.random.default_rng(0)
    basis = np.linalg.qr(random.standard_normal((shape.dimension, 8)))[0].T * np.sqrt(shape.dimension / 8)
    rows = random.standard_normal((shape.row_count, 8)) @ basis + random.choice(offsets, (shape.row_count, 1))
    return rows.astype(np.float32)


def make_time_rows(shape, start_times, column_count=1):
    """The first columns hold times, with about three float32 values per center. The others have unit variance."""
    random = np.random.default_rng(0)
    rows = random.standard_normal((shape.row_count, shape.dimension))
    duration = 3 * 128 * (shape.k / len(start_times)) ** (1 / column_count)
    rows[:, :column_count] = random.uniform(0, duration, (shape.row_count, column_count))
    rows[:, :column_count] += random.choice(start_times, (shape.row_count, 1))
    return rows.astype(np.float32)


ROW_GENERATORS = {
    "timestamp_column": lambda shape: generate_dataset("timestamp_column", shape, seed=0).points,
    "two_time_columns": lambda shape: make_time_rows(shape, [1.7e9], column_count=2),
    "several_start_times": lambda shape: make_time_rows(shape, [1.7e9, 0, -1.7e9, 8e8]),
    "one_offset": lambda shape: make_low_rank_rows(shape, [1e7]),
    "several_offsets": lambda shape: make_low_rank_rows(shape, [1e7, -1e7, 0, 3e7]),
}


@pytest.mark.parametrize(
    ("kind", "shape"),
    [
        ("timestamp_column", Shape(150_000, 40, 100)),
        ("timestamp_column", Shape(30_000, 4, 600)),
        ("two_time_columns", Shape(150_000, 8, 24)),
        ("several_start_times", Shape(150_000, 40, 40)),
        ("one_offset", Shape(100_000, 40, 24)),
        ("several_offsets", Shape(100_000, 40, 24)),
    ],
    ids=str,
)
def test_floor_holds(run_dataset, kind, shape):
    dataset = split_unevenly(ROW_GENERATORS[kind](shape), shape.k)

    output = run_dataset(dataset)

    evaluation = evaluate_output(dataset.points, output, shape.k, 0, 0)
    assert check_output(output, shape.row_count, shape.k) + evaluation.list_violations(DEFAULT_EPSILON) == []
    assert output.report["estimated_cost"] == pytest.approx(evaluation.cost, rel=0.02)


@pytest.mark.parametrize("offset", [1e4, 1e5, 1e7])
def test_cosine_centers_match_the_float64_baseline(run_dataset, offset):
    shape, random = Shape(100_000, 40, 24), np.random.default_rng(0)
    rows = make_low_rank_rows(shape, [offset])
    unit_rows = normalize(rows.astype(np.float64))
    mean = unit_rows.mean(axis=0)

    centers = run_dataset(split_unevenly(rows, shape.k), metric="cosine").centers

    def compute_float64_cost(centers):
        return cdist(unit_rows, centers, "sqeuclidean").min(axis=1).sum()

    np.testing.assert_allclose(np.linalg.norm(centers, axis=1), 1, rtol=1e-12)
    baseline_centers = fit_centers(np.float32((unit_rows - mean) * offset), None, shape.k, random)
    baseline_cost = compute_float64_cost(normalize(mean + baseline_centers.astype(np.float64) / offset))
    assert compute_float64_cost(centers) <= MAX_COST_RATIO * baseline_cost


def test_cosine_beside_a_dominant_column_meets_the_floor_in_float64(run_dataset):
    shape, random = Shape(50_000, 40, 24), np.random.default_rng(0)
    rows = make_time_rows(shape, [1.7e9])
    unit_rows = normalize(rows.astype(np.float64))

    output = run_dataset(split_unevenly(rows, shape.k), metric="cosine")

    def compute_costs(points, centers):
        return cdist(points, centers, "sqeuclidean").min(axis=1)

    cost = compute_costs(unit_rows, output.centers).sum()
    assert output.weights @ compute_costs(output.points, output.centers) == pytest.approx(cost, rel=0.02, abs=0)
    baseline_centers = normalize(fit_centers(unit_rows.astype(np.float32), None, shape.k, random))
    assert cost <= MAX_COST_RATIO * compute_costs(unit_rows, baseline_centers).sum()


@pytest.mark.parametrize("seed", [6, 10, 14, 19])
@pytest.mark.parametrize("offset", [0, 2**23])
def test_lloyd_gains_little_on_an_integer_column_with_three_values_per_center(run_dataset, offset, seed):
    """All rows with one value can be equally far from two centers."""
    k, random = 40, np.random.default_rng(seed)
    rows = 0.01 * random.standard_normal((120_000, 4))
    rows[:, 0] = offset + random.integers(3 * k, size=len(rows))
    dataset = split_unevenly(rows, k)

    output = run_dataset(dataset, seed=seed)

    assert evaluate_output(dataset.points, output, k, seed, 0).list_violations(DEFAULT_EPSILON) == []


@pytest.mark.parametrize("scale", [1, 2.0**70, 2.0**-140])
@pytest.mark.parametrize("kind", ["several_start_times", "several_offsets"])
def test_solve_matches_the_float64_baseline(tmp_path, kind, scale):
    shape, random = Shape(20_000, 12, 40), np.random.default_rng(0)
    points = ROW_GENERATORS[kind](shape).round()
    np.save(tmp_path / "points.npy", (points.astype(np.float64) * scale).astype(np.float32))

    run_command("solve", k=shape.k, points=tmp_path / "points.npy", output=tmp_path / "centers.npy")

    baseline_costs = [compute_cost(points, fit_centers(points, None, shape.k, random)) for _ in range(3)]
    assert compute_cost(points, np.load(tmp_path / "centers.npy") / scale) <= MAX_COST_RATIO * np.median(baseline_costs)


@pytest.fixture(params=["several_start_times", "several_offsets"])
def rows(request):
    return ROW_GENERATORS[request.param](CLUSTER_SHAPE)


@pytest.fixture
def input_directory(tmp_path, rows):
    return write_sites(tmp_path / "input", rows)


def test_derived_jobs_use_the_exported_centers(cluster, tmp_path, rows):
    job_id = submit_job(cluster, k=CLUSTER_SHAPE.k)
    centers = fetch_job(cluster, job_id).centers
    cost = compute_cost(rows, centers)
    assert compute_cost(rows, centers.astype(np.float32)) > MAX_COST_RATIO * cost

    cluster.run_command("fetch", job_id, format="parquet", output_directory=tmp_path / "parquet")
    np.testing.assert_array_equal(pq.read_table(tmp_path / "parquet/centers.parquet")["vector"].to_pylist(), centers)

    report = cluster.run_json("assign", job_id)
    check_labels(export_labels(cluster, report["job_id"]), report, rows, centers)
    np.testing.assert_array_equal(fetch_job(cluster, report["job_id"]).centers, centers)
    assert "identical result" in cluster.run_command("rerun", job_id, wait=True)

    reclustered = fetch_job(cluster, cluster.run_json("recluster", job_id, k=CLUSTER_SHAPE.k)["job_id"])
    assert compute_cost(rows, reclustered.centers) < 1.03 * cost

    warm = fetch_job(cluster, submit_job(cluster, k=CLUSTER_SHAPE.k, warm_start=job_id, seed=1))
    assert compute_cost(rows, warm.centers) < MAX_COST_RATIO * cost
    np.testing.assert_allclose(warm.report["drift"]["distances"], np.linalg.norm(warm.centers - centers, axis=1))
