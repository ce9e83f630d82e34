"""Rows of sums in tables of several columns."""

import numpy as np
import pandas as pd
import pytest

import coreset


def make_table(case):
    """Returns the rows and their summary rows."""
    random = np.random.default_rng(0)
    revenue = random.gamma(2, 50, 500)
    if case == "rounded":
        frame = pd.DataFrame({"revenue": revenue, "change": random.normal(size=500)})
        return frame.round(2), frame.agg(["sum"]).round(2)
    frame = pd.DataFrame({"revenue": revenue, "margin": random.uniform(0.1, 0.4, 500)})
    if case == "means":
        frame[["age", "discount", "rating"]] = random.uniform(1, 5, (500, 3))
    return frame, frame.agg(dict.fromkeys(frame, "mean") | {"revenue": "sum"}).to_frame().T


@pytest.mark.parametrize("case", ["rounded", "mean", "means"])
def test_sum_that_is_100_times_its_largest_term_is_refused(tmp_path, case):
    frame, summary = make_table(case)
    pd.concat([frame, summary]).to_parquet(tmp_path / "rows.parquet", index=False)
    model = coreset.CoresetKMeans(3).fit(frame)
    with pytest.raises(coreset.InvalidArgumentError, match="may hold sums"):
        model.predict(tmp_path / "rows.parquet")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="sorted data matches a small sum by chance")
def test_single_sum_that_is_10_times_its_largest_term_is_refused(tmp_path):
    frame = pd.DataFrame({"revenue": np.linspace(0.5, 9.5, 19)})
    pd.concat([frame, frame.agg(["sum"])]).to_parquet(tmp_path / "rows.parquet", index=False)
    model = coreset.CoresetKMeans(3).fit(frame)
    with pytest.raises(coreset.InvalidArgumentError, match="may hold sums"):
        model.predict(tmp_path / "rows.parquet")


def test_outlier_that_matches_one_of_many_columns_is_no_sum(tmp_path):
    rows = np.random.default_rng(0).exponential(size=(500, 256))
    rows[-1] *= 500
    rows[-1, 7] = rows[:-1, 7].sum()
    frame = pd.DataFrame(rows).add_prefix("feature_")
    frame.to_parquet(tmp_path / "rows.parquet")
    assert len(coreset.CoresetKMeans(3).fit(frame).predict(tmp_path / "rows.parquet")) == len(rows)
