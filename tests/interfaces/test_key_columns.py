"""A pandas index, or a column with a key's name, must not become a feature."""

import numpy as np
import pandas as pd
import pyarrow.csv
import pytest

import coreset


def make_frame(row_count):
    random = np.random.default_rng(0)
    return pd.DataFrame({"visits": random.integers(1, 20, row_count), "spend": random.lognormal(4, 1, row_count)})


@pytest.mark.parametrize("is_table", [True, False])
def test_pandas_index_is_no_feature(tmp_path, is_table):
    path = tmp_path / "rows.csv"
    make_frame(100_000).nlargest(1000, "spend").to_csv(path, index_label=None if is_table else "__index_level_0__")
    with pytest.raises(coreset.InvalidArgumentError, match="has no name" if is_table else "suggests a key"):
        coreset.CoresetKMeans(4, thread_count=2).fit(pyarrow.csv.read_csv(path) if is_table else path)


@pytest.mark.parametrize("name", ["InvoiceNo", "customer_id_x", "customer_id_right", "id.1"])
def test_column_with_a_key_name_is_refused(name):
    frame = make_frame(1000).assign(**{name: 536_365 + np.arange(1000) // 3})
    with pytest.raises(coreset.InvalidArgumentError, match="may not be a feature"):
        coreset.CoresetKMeans(4, thread_count=2).fit(frame)
