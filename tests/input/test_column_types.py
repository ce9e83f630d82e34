"""The types and names of a table's columns are applied or refused."""

import uuid

import duckdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import coreset


def store_table(table, directory, storage):
    if storage == "memory":
        return table
    if storage == "parquet":
        pq.write_table(table, path := directory / "rows.parquet")
    else:
        with pa.ipc.new_file(path := directory / "rows.arrow", table.schema) as writer:
            writer.write_table(table)
    return path


def make_tensor_table(tensors, permutation):
    stored = np.ascontiguousarray(tensors.transpose(0, *np.array(permutation) + 1))
    tensor_type = pa.fixed_shape_tensor(pa.float32(), stored.shape[1:], permutation=permutation)
    lists = pa.FixedSizeListArray.from_arrays(stored.ravel(), stored[0].size)
    return pa.table({"image": pa.ExtensionArray.from_storage(tensor_type, lists)})


@pytest.mark.parametrize("storage", ["memory", "parquet", "arrow"])
def test_bool8_is_a_feature_of_zeros_and_ones(tmp_path, storage):
    flags = pa.ExtensionArray.from_storage(pa.bool8(), pa.array([0, 1, -1, 7], pa.int8()))
    model = coreset.CoresetKMeans(1, thread_count=2).fit(store_table(pa.table({"is_member": flags}), tmp_path, storage))
    assert model.cluster_centers_.tolist() == [[0.75]]


@pytest.mark.parametrize("column_type", [pa.uint64(), pa.decimal128(22, 2)])
def test_text_of_wide_ids_casts_back_exactly(tmp_path, column_type):
    ids = pa.array([0, 2**63, 2**64 - 1], pa.uint64()).cast(column_type)
    path = store_table(pa.table({"user": ids, "x": [1.0, 2.0, 3.0]}), tmp_path, "parquet")
    model = coreset.CoresetKMeans(1, thread_count=2).fit(path, id_column="user")
    assert pa.array(model.ids_).cast(column_type) == ids


def write_tensors(path, shape, names=None):
    tensor_type = pa.fixed_shape_tensor(pa.float64(), shape, dim_names=names)
    lists = pa.FixedSizeListArray.from_arrays(np.random.default_rng(len(path.name)).normal(size=80), 4)
    pq.write_table(pa.table({"image": pa.ExtensionArray.from_storage(tensor_type, lists)}), path)
    return path


@pytest.mark.parametrize(("shape", "names"), [([2, 2], ["W", "H"]), ([4, 1], None)])
def test_tensors_of_another_layout_are_refused(fleet, tmp_path, shape, names):
    (directory := tmp_path / "rows").mkdir()
    for index, layout in enumerate([([4], None), ([2, 2], None), ([2, 2], ["H", "W"]), ([2, 2], None)]):
        path = write_tensors(directory / f"{'a' * (index + 1)}.parquet", *layout)
        fleet.ingest_rows(fleet.A, path, partition=str(index))
    model = coreset.CoresetKMeans(1, thread_count=2).fit(directory)
    path = write_tensors(directory / "other.parquet", shape, names)
    for read_rows in (
        lambda: fleet.ingest_rows(fleet.A, path, partition="other"),
        lambda: fleet.ingest_rows(fleet.B, path),
        lambda: coreset.CoresetKMeans(1, thread_count=2).fit(directory),
        lambda: model.predict(directory),
    ):
        with pytest.raises((coreset.InvalidArgumentError, coreset.ConflictError), match="the tensors have shape="):
            read_rows()


def test_permutation_that_differs_from_its_inverse_is_refused():
    with pytest.raises(coreset.InvalidArgumentError, match="ascontiguousarray"):
        coreset.CoresetKMeans(1).fit(make_tensor_table(np.ones((5, 2, 3, 4), np.float32), [2, 0, 1]))


@pytest.mark.parametrize("storage", ["memory", "parquet", "arrow"])
@pytest.mark.parametrize(("shape", "permutation"), [((2, 3), [0, 1]), ((2, 3), [1, 0]), ((2, 3, 4), [2, 1, 0])])
def test_tensors_are_read_in_their_logical_order(tmp_path, storage, shape, permutation):
    tensors = np.tile(np.arange(np.prod(shape), dtype=np.float32).reshape(shape), (50, *[1] * len(shape)))
    source = store_table(make_tensor_table(tensors, permutation), tmp_path, storage)
    model = coreset.CoresetKMeans(1, thread_count=2).fit(source)
    np.testing.assert_allclose(model.cluster_centers_[0], tensors[0].ravel(), atol=1e-4)


@pytest.mark.parametrize("storage", ["memory", "parquet"])
def test_model_takes_permuted_tensors_only_if_it_has_their_layout(tmp_path, storage):
    tensors = np.random.default_rng(0).normal(size=(50, 2, 3)).astype(np.float32)
    table = make_tensor_table(tensors, [1, 0])
    source = store_table(table, tmp_path, storage)
    model = coreset.CoresetKMeans(4, thread_count=2).fit(source)
    model.save(tmp_path / "model.cbor")
    np.testing.assert_array_equal(coreset.CoresetKMeans.load(tmp_path / "model.cbor").predict(source), model.labels_)
    with pytest.raises(coreset.InvalidArgumentError, match="as in the model; transpose them"):
        model.predict(make_tensor_table(tensors.transpose(0, 2, 1), [0, 1]))
    # A release that ignored permutations read these lists.
    model.fit(pa.table({"image": table["image"].chunk(0).storage}))
    with pytest.raises(coreset.InvalidArgumentError, match="records no tensor layout"):
        model.predict(source)


def test_permuted_tensors_are_not_added_to_rows_of_an_unknown_order(fleet):
    table = make_tensor_table(np.random.default_rng(0).normal(size=(50, 2, 3)).astype(np.float32), [1, 0])
    fleet.ingest_rows(fleet.A, pa.table({"image": table["image"].chunk(0).storage}), partition="1")
    with pytest.raises(coreset.InvalidArgumentError, match="have no tensor layout"):
        fleet.ingest_rows(fleet.A, table, partition="2")
    fleet.ingest_rows(fleet.A, table, partition="2", replace=True)
    assert fleet.ingest_rows(fleet.A, table[:20], partition="3")["added_row_count"] == 20


@pytest.mark.parametrize("storage", ["memory", "parquet", "arrow"])
def test_unknown_extension_type_needs_the_option(tmp_path, storage):
    frame = pd.DataFrame({"month": pd.period_range("2030-01", periods=4, freq="M"), "spend": [1.0, 2.0, 3.0, 4.0]})
    source = store_table(pa.table(frame), tmp_path, storage)
    model = coreset.CoresetKMeans(1).fit(np.zeros((1, 2)))
    with pytest.raises(coreset.InvalidArgumentError, match=r'extension type "pandas\.period"'):
        model.predict(source)
    assert len(model.predict(source, feature_columns=["month", "spend"])) == 4


@pytest.mark.parametrize("storage", ["memory", "parquet"])
def test_short_list_beside_more_numeric_columns_needs_an_option(rows, tmp_path, storage):
    frame = pd.DataFrame(rows[:, :4], columns=list("abcd")).assign(location=list(rows[:, 4:]))
    source = store_table(pa.table(frame), tmp_path, storage)
    model = coreset.CoresetKMeans(4, thread_count=2)
    with pytest.raises(coreset.InvalidArgumentError, match='--ignore-columns "location"'):
        model.fit(source)
    assert model.fit(source, ignore_columns=["location"]).n_features_in_ == 4
    assert model.fit(source, feature_columns=["location"]).n_features_in_ == 2


def test_vector_beside_its_attributes_or_its_source_columns_is_selected(rows):
    frame = pd.DataFrame(rows, columns=list("abcdef"))
    for table in (frame[["a", "b"]].assign(profile=list(rows)), frame.assign(features=list(rows))):
        assert coreset.CoresetKMeans(4).fit(table).report_["vector_column"] == table.columns[-1]


@pytest.mark.parametrize("storage", ["memory", "parquet", "arrow", "duckdb"])
def test_uuids_are_ids(rows, tmp_path, storage):
    ids = [uuid.UUID(int=index * 3**70) for index in range(len(rows))]
    table = pa.table({"user": pa.array([value.bytes for value in ids], pa.uuid()), "x": rows[:, 0]})[5:]
    if storage == "duckdb":
        duckdb.from_arrow(table).write_parquet(source := str(tmp_path / "rows.parquet"))
    else:
        source = store_table(table, tmp_path, storage)
    model = coreset.CoresetKMeans(2, thread_count=2).fit(source, id_column="user")
    assert model.ids_.tolist() == list(map(str, ids[5:]))


@pytest.mark.parametrize("names", [["a", "b", "value", "value"], ["x", "y", "x", "y"]])
def test_model_takes_columns_of_one_name_in_their_order(rows, tmp_path, names):
    pd.DataFrame(rows[:, :4], columns=names).to_csv(path := tmp_path / "rows.csv", index=False)
    model = coreset.CoresetKMeans(4, thread_count=2).fit(path)
    table = pa.table(list(rows[:, :4].T), names=names)
    for source in (path, table):
        np.testing.assert_array_equal(model.predict(source), model.labels_)
        np.testing.assert_array_equal(model.predict(source, feature_columns=sorted(names)), model.labels_)
    with pytest.raises(coreset.InvalidArgumentError, match="matches 2 columns, expected 1"):
        model.predict(path, feature_columns=names[:3])


@pytest.mark.parametrize("storage", ["memory", "parquet", "csv"])
@pytest.mark.parametrize("label", ["Total", "sum", "All", "Average", "Subtotal", "Summe", "GESAMT"])
def test_last_row_with_the_label_of_sums_is_refused(tmp_path, storage, label):
    frame = pd.DataFrame({"x": [1.0, 2.0, 3.0], "y": [2.0, 4.0, 6.0]}, index=["east", "west", label])
    frame.to_csv(source := tmp_path / "rows.csv")
    if storage != "csv":
        source = store_table(pa.table(frame), tmp_path, storage)
    with pytest.raises(coreset.InvalidArgumentError, match=f'label "{label}"'):
        coreset.CoresetKMeans(1).fit(frame[:2]).predict(source)


def test_pandas_output_has_the_index_of_the_valid_rows(rows):
    frame = pd.DataFrame(rows, columns=list("abcdef"), index=[f"u{index}" for index in range(len(rows))])
    frame.iloc[7, 1] = np.nan
    model = coreset.CoresetKMeans(4).set_output(transform="pandas")
    with pytest.warns(UserWarning, match="skipped 1 invalid rows"):
        outputs = [model.fit_transform(frame, skip_invalid_rows=True), model.transform(frame, skip_invalid_rows=True)]
    for output in outputs:
        pd.testing.assert_frame_equal(output, model.transform(frame.dropna()))
