"""Exact fits on CSV files that hold float32 copies of another file's values."""

import numpy as np
import pandas as pd
import pytest

import coreset


def fit_files(directory, values, other_values, float_format=None):
    for index, (column, column_format) in enumerate([(values, None), (other_values, float_format)]):
        frame = pd.DataFrame({"share": np.tile(column, 50 + index), "visits": np.tile([1, 2, 3], 50 + index)})
        frame.to_csv(directory / f"{index}.csv", index=False, float_format=column_format)
    return coreset.CoresetKMeans(3, thread_count=2).fit(directory)


@pytest.mark.parametrize("float_format", [None, "%.8g", "%.9g", "%.15g", "%.10f"])
@pytest.mark.parametrize("values", [[1 / 3, 2 / 3, 1 / 7], [9.99, -19.99, 0.1]], ids=["fractions", "prices"])
def test_exact_fit_accepts_a_csv_file_with_float32_copies_of_the_values(tmp_path, values, float_format):
    assert fit_files(tmp_path, values, np.float32(values), float_format).cluster_sizes_.tolist() == [101] * 3


def test_value_that_only_resembles_a_float32_copy_is_compared(tmp_path):
    # 1000.1 is a printed float32 value, but 1 / 3 shows that its column is float64.
    with pytest.raises(coreset.InvalidArgumentError, match="float32 rounds"):
        fit_files(tmp_path, [1000.10001, 1 / 3, 0], [1000.1, 1 / 3, 0])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="short decimals count as float32 copies")
def test_cost_of_zero_is_refused_if_prices_of_different_files_merge(tmp_path):
    for index, price in enumerate([200000.01, 200000.02]):
        frame = pd.DataFrame({"price": np.tile([price, 200001.5, 200003.0], 50), "visits": np.tile([1, 2, 3], 50)})
        frame.to_csv(tmp_path / f"{index}.csv", index=False)
    with pytest.raises(coreset.InvalidArgumentError, match="float32 rounds"):
        coreset.CoresetKMeans(4, thread_count=2).fit(tmp_path)
