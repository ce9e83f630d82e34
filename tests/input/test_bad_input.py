"""Bad input gets an error that names the file, row or parameter, and no output is written."""

import re

import numpy as np
import pytest

from harness.datasets import Dataset
from harness.product import CommandError, run_job

INVALID_ARGUMENT_EXIT_STATUS = 2


@pytest.fixture
def input_directory(tmp_path):
    points = np.random.default_rng(0).standard_normal((600, 24), np.float32)
    Dataset(points, [[200], [200, 200]], k=3).write_sites(tmp_path / "input")
    return tmp_path / "input"


@pytest.fixture
def rows_path(input_directory):
    return input_directory / "region1/site1-001/rows.npy"


def get_error_message(input_directory, **options):
    output_directory = input_directory.parent / "output"
    with pytest.raises(CommandError) as failure:
        run_job(input_directory, output_directory, **({"k": 3} | options))
    assert failure.value.exit_status == INVALID_ARGUMENT_EXIT_STATUS, failure.value.stderr
    assert list(output_directory.glob("*")) == []
    # The temporary path contains digits and the test's name, which must not satisfy an assertion.
    return failure.value.stderr.replace(str(input_directory.parent), "")


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_non_finite_value_names_file_and_row(input_directory, rows_path, value):
    rows = np.load(rows_path)
    rows[137, 5] = value
    np.save(rows_path, rows)

    message = get_error_message(input_directory)

    assert "site1-001/rows.npy" in message
    assert "137" in message


def test_float64_value_beyond_float32_names_file_and_row(input_directory, rows_path):
    rows = np.load(rows_path).astype(np.float64)
    rows[137, 5] = 1e300
    np.save(rows_path, rows)

    message = get_error_message(input_directory)

    assert "site1-001/rows.npy" in message
    assert "137" in message


@pytest.mark.parametrize("file_name", ["rows.npy", "second.npy"])
def test_wrong_dimension_names_site_and_both_dimensions(input_directory, rows_path, file_name):
    np.save(rows_path.with_name(file_name), np.ones((10, 37), np.float32))

    message = get_error_message(input_directory)

    assert "site1-001" in message
    assert "37" in message
    assert "24" in message


@pytest.mark.parametrize("size_bytes", [0, 5, 100, 128, 128 + 96 * 199, 128 + 96 * 200 - 1])
def test_truncated_file_is_named(input_directory, rows_path, size_bytes):
    rows_path.write_bytes(rows_path.read_bytes()[:size_bytes])
    (rows_path.parent / "_SUCCESS").touch()

    assert "site1-001/rows.npy" in get_error_message(input_directory)


@pytest.mark.parametrize(
    "array",
    [np.ones((4, 6, 4), np.float32), np.full((4, 24), "a"), np.ones((4, 24), np.complex64)],
    ids=["3-D", "text", "complex"],
)
def test_array_that_is_not_a_real_matrix_is_named(input_directory, rows_path, array):
    np.save(rows_path, array)

    assert "site1-001/rows.npy" in get_error_message(input_directory)


def test_k_above_row_count_names_both(input_directory):
    message = get_error_message(input_directory, k=601)

    assert "601" in message
    assert "600" in message


@pytest.mark.parametrize("k", [0, -1, "three", 2**40])
def test_invalid_k_is_named(input_directory, k):
    assert re.search(r"\bk\b", get_error_message(input_directory, k=k))


@pytest.mark.parametrize("epsilon", [0, -0.05, 1, 5, "nan", "inf", 1e-9])
def test_epsilon_out_of_range_is_named(input_directory, epsilon):
    assert "epsilon" in get_error_message(input_directory, epsilon=epsilon)


def test_missing_input_directory_is_named(tmp_path):
    assert "absent" in get_error_message(tmp_path / "absent")


def test_input_without_files_is_refused(tmp_path):
    (tmp_path / "input/region/site").mkdir(parents=True)

    assert "input_directory=/input" in get_error_message(tmp_path / "input")


def test_input_without_rows_is_refused(tmp_path):
    (tmp_path / "input/region/site").mkdir(parents=True)
    np.save(tmp_path / "input/region/site/empty.npy", np.ones((0, 24), np.float32))

    assert "row" in get_error_message(tmp_path / "input")


def test_failed_run_keeps_earlier_output(input_directory, tmp_path):
    output_directory = tmp_path / "output"
    run_job(input_directory, output_directory, k=3)
    expected_files = {path.name: path.read_bytes() for path in output_directory.iterdir()}

    with pytest.raises(CommandError):
        run_job(input_directory, output_directory, k=601)

    assert {path.name: path.read_bytes() for path in output_directory.iterdir()} == expected_files
