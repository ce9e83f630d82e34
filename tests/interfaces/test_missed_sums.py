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
    return frame, frame.agg({"revenue": "sum", "margin": "mean"}).to_frame().T


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only one column counts as evidence")
@pytest.mark.parametrize("case", ["rounded", "mean"])
def test_sum_that_is_100_times_its_largest_term_is_refused(tmp_path, case):
    frame, summary = make_table(case)
    pd.concat([frame, summary]).to_parquet(tmp_path / "rows.parquet", index=False)
    model = coreset.CoresetKMeans(3).fit(frame)
    with pytest.raises(coreset.InvalidArgumentError, match="may hold sums"):
        model.predict(tmp_path / "rows.parquet")
