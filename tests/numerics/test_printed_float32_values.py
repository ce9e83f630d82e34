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
