"""A pandas index, or a column with a key's name, must not become a feature."""

import numpy as np
import pandas as pd
import pyarrow.csv
import pytest

import coreset
from harness.product import run_command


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


@pytest.mark.parametrize("name", ["customerid", "account_no", "customer_key", "order_number", "user_uuid", "sku"])
def test_key_name_is_refused_whatever_its_values(name):
    with pytest.raises(coreset.InvalidArgumentError, match="--id-column"):
        coreset.CoresetKMeans(4).fit(make_frame(100).assign(**{name: 7}))


@pytest.mark.parametrize("name", ["uid", "S.No", "Sr. No.", "sl_no", "No.", "#", "rn", "serial", "...1", "_c0"])
def test_name_of_row_numbers_is_refused(name):
    with pytest.raises(coreset.InvalidArgumentError, match="--feature-columns"):
        coreset.CoresetKMeans(4).fit(make_frame(100).assign(**{name: range(100)}))


def test_columns_that_all_have_generated_names_are_features():
    frame = make_frame(100).set_axis(["_c0", "_c1"], axis=1)
    assert list(coreset.CoresetKMeans(4).fit(frame).feature_names_in_) == ["_c0", "_c1"]


@pytest.mark.parametrize(
    "name", ["n", "no", "snow", "hockey", "whiskey", "android", "visit_number", "smoker_no", "amount_paid"]
)
def test_counts_whose_name_ends_like_a_key_are_features(name):
    frame = make_frame(1000).rename(columns={"visits": name})
    assert list(coreset.CoresetKMeans(4).fit(frame).feature_names_in_) == [name, "spend"]


@pytest.mark.parametrize("is_sorted", [False, True])
def test_large_distinct_amounts_are_features(is_sorted):
    frame = make_frame(200).assign(spend_cents=np.random.default_rng(1).lognormal(13, 1, 200).astype(int))
    model = coreset.CoresetKMeans(4).fit(frame.sort_values("spend_cents") if is_sorted else frame)
    assert list(model.feature_names_in_) == list(frame)


def test_commands_print_the_columns_that_they_used(fleet, tmp_path):
    make_frame(100).assign(store=range(100), note="x").to_csv(path := tmp_path / "rows.csv", index=False)
    options = {"ignore_columns": "note"}
    outputs = [
        fleet.run_command("ingest", path, site=fleet.A, **options),
        run_command("run", path, k=2, threads=2, output_directory=tmp_path / "result", **options),
        run_command("predict", path, model=tmp_path / "result", output=tmp_path / "labels.parquet"),
    ]
    for output in outputs:
        assert "feature columns  visits, spend, store\n" in output


def test_refusal_of_a_generated_column_name_quotes_it():
    frame = make_frame(100).rename(columns={"visits": "X"})
    with pytest.raises(coreset.InvalidArgumentError, match='the name "X", which tools give'):
        coreset.CoresetKMeans(4, thread_count=2).fit(frame)
