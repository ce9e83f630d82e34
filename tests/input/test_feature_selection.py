"""The features are the columns that the user meant, or the input is refused."""

from contextlib import suppress

import pandas as pd
import pytest

import coreset
from harness.product import CommandError, run_job


@pytest.fixture
def frame(rows):
    return pd.DataFrame(rows, columns=list("abcdef"))


def run_frame(frame, directory, **options):
    """Returns the job's report."""
    frame.to_parquet(directory / "rows.parquet")
    return run_job(directory / "rows.parquet", directory / "output", k=4, threads=2, **options).report


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the name is not among the known names of row numbers")
@pytest.mark.parametrize("name", ["column0", "__null_dask_index__"])
def test_index_column_with_a_generated_name_is_no_feature(frame, name):
    with suppress(coreset.InvalidArgumentError):
        model = coreset.CoresetKMeans(4, thread_count=2).fit(frame.reset_index(names=name))
        assert list(model.feature_names_in_) == list(frame)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the wildcard selects a list column alone")
def test_wildcard_omits_no_scalar_column_beside_a_list_column(rows, tmp_path):
    frame = pd.DataFrame({"age": rows[:, 0], "income": rows[:, 1], "history": list(rows[:, 2:])})
    with suppress(CommandError):
        assert run_frame(frame, tmp_path, feature_columns="*")["dimension"] == 6


@pytest.mark.xfail(strict=True, raises=coreset.InvalidArgumentError, reason="CLI11 splits a list option's values")
def test_column_whose_name_has_a_comma_can_be_selected(frame, tmp_path):
    frame.rename(columns={"a": "price, net"}).to_parquet(tmp_path / "rows.parquet")
    model = coreset.CoresetKMeans(4, thread_count=2).fit(tmp_path / "rows.parquet", feature_columns=["price, net", "b"])
    assert list(model.feature_names_in_) == ["price, net", "b"]


@pytest.mark.xfail(strict=True, raises=CommandError, reason="only the last row is checked for the label of sums")
def test_text_column_that_is_always_all_labels_no_sums(frame, tmp_path):
    frame.insert(0, "channel", "All")
    assert run_frame(frame, tmp_path, feature_columns="a,b,c,d,e,f")["point_count"] == len(frame)
