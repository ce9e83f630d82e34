"""A job reads a sample whose size does not depend on the row count, and accounts for weights and rounding."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy_reference import check_coreset, compute_cost, normalize, standardize

from harness.product import CommandError, run_command, run_job


def run_table(directory, columns, **options):
    path = directory / "input/region/site/rows.parquet"
    path.parent.mkdir(parents=True)
    pq.write_table(pa.table(columns), path)
    return run_job(directory / "input", directory / "output", **options)


def name_columns(rows):
    return {f"feature_{index}": column for index, column in enumerate(rows.T)}


def test_bytes_read_do_not_grow_with_eight_times_the_rows(tmp_path):
    def measure_read_size_bytes(row_count, **options):
        directory = tmp_path / str(row_count)
        # On this workload the depth is the same for every seed. With outliers, it varies eightfold between seeds.
        generate_options = {"workload": "embeddings", "rows": row_count, "dimension": 32, "k": 4, "sites": 4}
        run_command("generate", output_directory=directory, on_read=True, **generate_options)
        report = run_job(directory, tmp_path / f"output-{row_count}", k=4, **options).report
        assert report["point_count"] == row_count
        return report["seeding"]["read_size_bytes"]

    assert measure_read_size_bytes(32_000_000, standardize=True) < 1.5 * measure_read_size_bytes(4_000_000)


def test_weight_column_gives_the_weighted_cost_and_moments(tmp_path):
    random = np.random.default_rng(0)
    rows = random.standard_normal((400_000, 20), np.float32)
    weights = np.exp(2 * rows[:, 0].astype(np.float64))
    mean = np.average(rows, axis=0, weights=weights)
    standardized_rows = (rows - mean) / np.sqrt(np.average((rows - mean) ** 2, axis=0, weights=weights))

    output = run_table(tmp_path, name_columns(rows) | {"spend": weights}, k=5, weight_column="spend", standardize=True)

    np.testing.assert_allclose(output.report["feature_mean"], mean, atol=1e-9)
    assert output.weights.sum() == pytest.approx(weights.sum(), rel=1e-9)
    for centers in (output.centers, standardized_rows[:3]):
        expected_cost = compute_cost(standardized_rows, centers, weights)
        assert compute_cost(output.points, centers, output.weights) == pytest.approx(expected_cost, rel=0.05)


@pytest.mark.parametrize(
    ("options", "transform"), [({"standardize": True}, standardize), ({"metric": "cosine"}, normalize)]
)
@pytest.mark.parametrize("distance", [1e5, 1e7])
def test_transform_of_distant_clusters_is_right_or_refused(tmp_path, options, transform, distance):
    random = np.random.default_rng(0)
    rows = (random.standard_normal((60_000, 20)) + distance * random.choice([-0.5, 0.5], (60_000, 1))).astype(
        np.float32
    )

    if distance < 1e6:
        check_coreset(run_table(tmp_path, name_columns(rows), k=12, **options), transform(rows))
    else:
        with pytest.raises(CommandError, match="float32 rounds column"):
            run_table(tmp_path, name_columns(rows), k=12, **options)


@pytest.mark.parametrize("distance", [1e8, 1e12])
def test_standardization_that_merges_the_rows_of_a_cluster_is_refused(tmp_path, distance):
    rows = np.random.default_rng(0).standard_normal((20_000, 8), np.float32)
    rows[::2] += np.float32(distance)

    with pytest.raises(CommandError, match="float32 rounds column"):
        run_table(tmp_path, name_columns(rows), k=4, standardize=True)


@pytest.mark.parametrize("k", [50, 80])
def test_float64_column_that_rounding_distorts_is_refused_by_name(tmp_path, k):
    with pytest.raises(CommandError, match='column="visit_time"'):
        run_table(tmp_path, {"visit_time": np.r_[0, 1.8e9 + 18.0 * np.arange(600)]}, k=k, feature_columns="visit_time")


def test_float64_column_is_accepted_if_its_clusters_are_wide(tmp_path):
    times = 1.8e9 + 3e7 * np.random.default_rng(0).random(5000)

    output = run_table(tmp_path, {"visit_time": times}, k=50, feature_columns="visit_time")

    assert output.report["estimated_cost"] == pytest.approx(compute_cost(times[:, None], output.centers), rel=1e-3)
