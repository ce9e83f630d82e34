"""Counts beyond the exact range of float32 and of 32-bit integers."""

import numpy as np
import pytest

from harness.datasets import Dataset
from harness.evaluation import MAX_COST_RATIO, check_output
from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON, run_command, run_job
from harness.workload import ReferenceSample


def test_weights_beyond_float32_range_are_exact(run_dataset):
    rows = np.array([[0.1, 7], [0.2, 7], [0.3, -1e6]], np.float32)
    expected_weights = [2**24 + 1, 2**24 + 3, 1]
    points = np.repeat(rows, expected_weights, axis=0)

    output = run_dataset(Dataset(points, [[len(points) - 5], [5]], k=3))

    coreset_rows, row_indexes = np.unique(output.points, axis=0, return_inverse=True)
    np.testing.assert_array_equal(coreset_rows, rows)
    np.testing.assert_allclose(np.bincount(row_indexes, output.weights), expected_weights, rtol=1e-9)


@pytest.mark.large
def test_rows_after_2_to_the_31_values_of_one_file_are_clustered(tmp_path):
    dimension, zero_row_count, k = 1024, 2**21, 5
    random = np.random.default_rng(0)
    means = 5 * random.standard_normal((k - 1, dimension), np.float32)
    tail = means[random.integers(k - 1, size=50_000)] + random.standard_normal((50_000, dimension), np.float32)
    path = tmp_path / "input/region/site/rows.npy"
    path.parent.mkdir(parents=True)
    # The zero rows are a hole in the file.
    np.lib.format.open_memmap(path, "w+", np.float32, (zero_row_count + len(tail), dimension))[zero_row_count:] = tail

    output = run_job(tmp_path / "input", tmp_path / "output", k=k)

    def compute_data_cost(centers):
        return zero_row_count * compute_cost(np.zeros((1, dimension)), centers) + compute_cost(tail, centers)

    planted_centers = np.concatenate([np.zeros((1, dimension)), means])
    assert check_output(output, zero_row_count + len(tail), k) == []
    assert compute_data_cost(output.centers) <= MAX_COST_RATIO * compute_data_cost(planted_centers)
    for centers in (output.centers, planted_centers[:2], planted_centers[1:]):
        coreset_cost = compute_cost(output.points, centers, output.weights)
        assert coreset_cost == pytest.approx(compute_data_cost(centers), rel=DEFAULT_EPSILON)


@pytest.mark.large
def test_more_than_2_to_the_32_rows_are_counted_and_sampled(tmp_path):
    """The rows are generated on read, but their sketches and per-row state need over 100 GB of disk."""
    row_count, k = 2**32 + 12_345, 4
    input_directory = tmp_path / "input"
    run_command("generate", on_read=True, rows=row_count, dimension=2, k=k, sites=16, output_directory=input_directory)

    output = run_job(input_directory, tmp_path / "output", k=k, site_timeout_seconds=600)

    assert check_output(output, row_count, k) == []
    reference = ReferenceSample(input_directory, data_seed=0)
    job = reference.measure_costs(output.centers)
    assert reference.estimate_cost_ratio(job).value <= MAX_COST_RATIO
    for sample in (job, reference.planted):
        coreset_cost = compute_cost(output.points, sample.centers, output.weights)
        assert abs(reference.estimate_coreset_error(coreset_cost, sample).value) <= DEFAULT_EPSILON
