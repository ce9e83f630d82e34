"""Tables of other libraries, through the Arrow stream interface."""

import json
import subprocess

import deltalake
import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import coreset
from harness.product import build_command


@pytest.fixture
def table(rows):
    vectors = pa.FixedSizeListArray.from_arrays(rows.ravel(), rows.shape[1])
    return pa.table({"user": [f"shopper-number-{index}" for index in range(len(rows))], "embedding": vectors})


def read_overwritten_delta_table(table, directory):
    table = table.set_column(1, "embedding", table["embedding"].cast(pa.list_(pa.float32())))
    for version in (table[:100], table):
        deltalake.write_deltalake(directory, version, mode="overwrite")
    return deltalake.DeltaTable(directory).to_pyarrow_dataset().scanner().to_reader()


CONVERSIONS = {
    "pyarrow": lambda table, _: table.to_reader(max_chunksize=7),
    "pandas": lambda table, _: table.to_pandas().astype({"user": "category"}),
    "polars": lambda table, _: pl.from_arrow(table),
    "duckdb": lambda table, _: duckdb.from_arrow(table),
    "deltalake": read_overwritten_delta_table,
}


@pytest.mark.parametrize("library", CONVERSIONS)
def test_vector_column_gives_the_result_of_the_array(rows, table, library, tmp_path):
    def open_table():
        return CONVERSIONS[library](table, tmp_path)

    expected = coreset.CoresetKMeans(4).fit(rows)
    model = coreset.CoresetKMeans(4).fit(open_table(), id_column="user")
    np.testing.assert_array_equal(model.cluster_centers_, expected.cluster_centers_)
    assert model.ids_.tolist() == table["user"].to_pylist()
    np.testing.assert_array_equal(model.predict(open_table()), expected.labels_)
    assert model.score(open_table()) == pytest.approx(-expected.inertia_)
    np.testing.assert_array_equal(model.transform(open_table()), expected.transform(rows))


def test_single_column_of_vectors_is_a_table(rows, table):
    model = coreset.CoresetKMeans(4).fit(table)
    for column in (table["embedding"], table.to_pandas()["embedding"], pl.from_arrow(table)["embedding"]):
        np.testing.assert_array_equal(model.predict(column), model.labels_)


def test_data_frame_follows_the_rules_for_files(rows):
    frame = pd.DataFrame(rows, columns=list("abcdef"), index=np.arange(len(rows))[::-1] ** 2)
    expected = coreset.CoresetKMeans(4).fit(rows).labels_
    np.testing.assert_array_equal(coreset.CoresetKMeans(4).fit_predict(frame), expected)
    frame["shopper"] = np.random.default_rng(0).permutation(len(rows))
    model = coreset.CoresetKMeans(4).fit(frame, id_column="shopper")
    np.testing.assert_array_equal(model.ids_, frame["shopper"])
    np.testing.assert_array_equal(model.predict(frame), expected)
    reordered = frame[frame.columns[::-1]]
    np.testing.assert_array_equal(model.predict(reordered, feature_columns=model.feature_names_in_), expected)
    with pytest.raises(ValueError, match='"c" matches 0 columns'):
        model.predict(frame.drop(columns="c"))

    frame.iloc[7, 1] = np.nan
    with pytest.raises(ValueError, match='row 7: column "b"'):
        model.predict(frame)
    with pytest.warns(UserWarning, match="skipped 1 invalid rows"):
        np.testing.assert_array_equal(model.predict(frame, skip_invalid_rows=True), np.delete(expected, 7))


def make_failing_stream(table):
    def generate_batches():
        yield from table.to_batches(100)
        raise OSError("connection reset")

    return pa.RecordBatchReader.from_batches(table.schema, generate_batches())


def test_stream_that_fails_gives_no_model(table):
    with pytest.raises(ValueError, match="connection reset"):
        coreset.CoresetKMeans(4).fit(make_failing_stream(table))


def test_ingest_takes_every_library_and_only_complete_streams(table, tmp_path):
    with coreset.LocalCluster(site_count=1, thread_count=2) as cluster:
        site, config_path = cluster.site_names[0], cluster.config_path
        for library, convert_table in CONVERSIONS.items():
            source = convert_table(table, tmp_path)
            report = coreset.ingest_rows(source, site=site, config_path=config_path, dataset=library, id_column="user")
            assert report["row_count"] == len(table)
        with pytest.raises(OSError, match="connection reset"):
            coreset.ingest_rows(make_failing_stream(table), site=site, config_path=config_path)

        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as writer:
            writer.write_table(table, max_chunksize=500)
        stream = sink.getvalue().to_pybytes()
        command = build_command("ingest", "-", site=site, config=config_path, json=True)
        failure = subprocess.run(command, input=stream[:-8], capture_output=True)
        assert failure.returncode == 2
        assert b"end-of-stream marker is missing" in failure.stderr
        assert json.loads(subprocess.check_output(command, input=stream))["row_count"] == len(table)
