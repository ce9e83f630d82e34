"""Lines of a CSV file that may or may not be rows, and so decide the position of every later label."""

import numpy as np
import pandas as pd
import pytest

import coreset


def write_counts(path, names):
    frame = pd.DataFrame(np.random.default_rng(0).poisson(3, (300, len(names))), columns=names)
    frame.to_csv(path, index=False)
    return frame


@pytest.mark.parametrize(
    "names",
    [
        [2021, 2022, 2023, 2024],
        [202311, 202312, 202401],
        [2029, 2030],
        [1, 2, 3],
        [101, 102, 103],
    ],
)
def test_periods_above_counts_are_not_read_as_a_row(tmp_path, names):
    frame = write_counts(path := tmp_path / "rows.csv", names)
    with pytest.raises(coreset.InvalidArgumentError, match="column names or data"):
        coreset.CoresetKMeans(3).fit(frame.to_numpy()).predict(path)


def test_periods_that_are_the_models_feature_names_are_a_header(tmp_path):
    model = coreset.CoresetKMeans(3).fit(write_counts(path := tmp_path / "rows.csv", [2021, 2022, 2023]))
    np.testing.assert_array_equal(model.predict(path), model.labels_)


def test_other_numbers_that_are_the_models_feature_names_are_not_read_as_a_row(tmp_path):
    model = coreset.CoresetKMeans(3).fit(write_counts(path := tmp_path / "rows.csv", [7, 3]))
    with pytest.raises(coreset.InvalidArgumentError, match="column names or data"):
        model.predict(path)


def test_rows_of_ascending_times_need_no_header(tmp_path):
    rows = 1_000_000 + np.arange(900).reshape(300, 3)
    np.savetxt(path := tmp_path / "rows.csv", rows, fmt="%d", delimiter=",")
    assert len(coreset.CoresetKMeans(3).fit(rows).predict(path, feature_columns=["*"])) == len(rows)


@pytest.fixture
def single_column_model():
    return coreset.CoresetKMeans(2).fit(pd.DataFrame({"x": [0.5, 1.0, 8.0, 9.0]}))


def test_blank_line_in_a_single_column_is_a_missing_value(tmp_path, single_column_model):
    (path := tmp_path / "rows.csv").write_text("x\n0.5\n\n\n8\n")
    with pytest.raises(coreset.InvalidArgumentError, match=r"row 1 \(line 3\)"):
        single_column_model.predict(path)
    with pytest.warns(UserWarning, match="skipped 2"):
        model = coreset.CoresetKMeans(2, thread_count=2).fit(path, skip_invalid_rows=True)
    assert model.report_["skipped_row_count"] == 2


@pytest.mark.parametrize("text", ["\nx\n0.5\n8\n\n\n", "x\r\r\n0.5\r\r\n8\r\r\n", "x\n0.5\nx\n8"])
def test_other_lines_of_a_single_column_are_no_rows(tmp_path, single_column_model, text):
    (path := tmp_path / "rows.csv").write_bytes(text.encode())
    assert len(single_column_model.predict(path)) == 2
