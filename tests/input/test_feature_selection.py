"""The features are the columns that the user meant, or the input is refused."""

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


INDEX_NAMES = [
    *["column0", "column00", "_c0", "...1", "int64_field_0", "__UNNAMED__0", "__null_dask_index__", "row_index"],
    *["Column1", "column_1", "col0", "field_1", "Var1", "V1", "C1", "X", "X1", "rownames", "row_number() OVER ()"],
]


def list_fitted_features(rows, names):
    frame = pd.DataFrame(rows[:, : len(names)], columns=names)
    return list(coreset.CoresetKMeans(4, thread_count=2).fit(frame).feature_names_in_)


@pytest.mark.parametrize("name", INDEX_NAMES)
def test_index_column_with_a_generated_name_is_no_feature(rows, name):
    with pytest.raises(coreset.InvalidArgumentError, match=r"--feature-columns '\*'"):
        list_fitted_features(rows, [name, "price", "x", "y"])


@pytest.mark.parametrize(
    "names",
    [
        "column0,column1",
        "column1,column2,price",
        "V1,V2,amount",
        "X,Y,Z",
        "X1,Y1",
        "x,price",
        "price,C1",
        "price_index",
    ],
)
def test_series_of_short_names_are_features(rows, names):
    assert list_fitted_features(rows, names.split(",")) == names.split(",")


def test_wildcard_omits_no_scalar_column_beside_a_list_column(rows, tmp_path):
    frame = pd.DataFrame({"age": rows[:, 0], "income": rows[:, 1], "history": list(rows[:, 2:])})
    with pytest.raises(CommandError, match='"history" and "age" could both hold the features'):
        run_frame(frame, tmp_path, feature_columns="*")
    assert run_frame(frame, tmp_path, feature_columns="*", ignore_columns="age,income")["dimension"] == 4


def test_column_whose_name_has_a_comma_can_be_selected(frame, tmp_path):
    frame.rename(columns={"a": "price, net"}).to_parquet(tmp_path / "rows.parquet")
    model = coreset.CoresetKMeans(4, thread_count=2).fit(tmp_path / "rows.parquet", feature_columns=["price, net", "b"])
    assert list(model.feature_names_in_) == ["price, net", "b"]


def test_text_column_that_is_always_all_labels_no_sums(frame, tmp_path):
    frame.insert(0, "channel", "All")
    assert run_frame(frame, tmp_path, feature_columns="a,b,c,d,e,f")["point_count"] == len(frame)


def test_names_with_the_syntax_of_lists_select_only_their_own_columns(frame, tmp_path):
    frame.columns = ["a", "b", "a,b", "[a]", "[[aa]]", "c\\,d\\"]
    frame.to_parquet(path := tmp_path / "rows.parquet")
    model = coreset.CoresetKMeans(4, thread_count=2)
    model.fit(path, ignore_columns=["a,b", "[a]", "c\\,d\\"])
    assert list(model.feature_names_in_) == ["a", "b", "[[aa]]"]
    assert run_frame(frame, tmp_path, feature_columns="[a],a\\,b,b")["feature_names"] == ["[a]", "a,b", "b"]


def count_labeled_rows(labels, column_index, path):
    frame = pd.DataFrame({"x": range(len(labels)), "y": 0.5})
    model = coreset.CoresetKMeans(1, thread_count=2).fit(frame)
    frame.insert(column_index, "channel", labels)
    (frame.to_csv if path.suffix == ".csv" else frame.to_parquet)(path, index=False)
    return len(model.predict(path))


@pytest.mark.parametrize("name", ["rows.csv", "rows.parquet"])
def test_label_of_the_first_row_or_of_consecutive_rows_marks_no_sums(tmp_path, name):
    for labels in (["All"], ["All", "Web", "All"], ["Web", "total", "total", "Web", "total"], ["a", None, "b", None]):
        assert count_labeled_rows(labels, 0, tmp_path / name) == len(labels)
    for labels in (["All", "All"], ["Web", "All", "All", "All"]):
        assert count_labeled_rows(labels, 0, tmp_path / name) == len(labels)
    for labels in (["BP", "BP", "Esso", "Total", "Total", "Total"], ["BP", "Esso", "Total", "Total", "Total"]):
        assert count_labeled_rows(labels, 0, tmp_path / name) == len(labels)


@pytest.mark.parametrize("name", ["rows.csv", "rows.parquet"])
@pytest.mark.parametrize(
    ("labels", "column_index"),
    [
        (["a", "b", "Total"], 2),
        (["a", "Total", "b", "Total"], 0),
        (["a", "b", "c", None], 0),
        (["Total"], 1),
        (["a", "Total", "b", "Total", "Total"], 0),
        (["Total", "a", "b", "Total"], 0),
        (["a", "b", "c", "Total", "Total", "Total"], 0),
    ],
    ids=[
        "later column",
        "two tables",
        "missing label",
        "only row",
        "subtotal above total",
        "first and last",
        "three rows",
    ],
)
def test_last_row_that_is_marked_as_sums_is_refused(tmp_path, name, labels, column_index):
    with pytest.raises(coreset.InvalidArgumentError, match="may hold sums"):
        count_labeled_rows(labels, column_index, tmp_path / name)
