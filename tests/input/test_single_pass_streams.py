"""A stream that can be read only once never passes for fewer rows than it had."""

import duckdb
import numpy as np
import pyarrow as pa
import pytest

import coreset


@pytest.fixture
def table(rows):
    return pa.table(dict(zip("abcdef", rows.T, strict=True)))


def test_repeated_ingest_of_a_reader_is_refused(fleet, table, tmp_path):
    reader = table.to_reader(100)
    with pytest.raises(coreset.CoresetError):
        coreset.ingest_rows(reader, site=fleet.A, config_path=tmp_path / "missing.toml", partition="1")
    for allow_empty in (False, True):
        with pytest.raises(coreset.InvalidArgumentError, match="can be read only once"):
            fleet.ingest_rows(fleet.A, reader, partition="1", allow_empty=allow_empty)
    assert fleet.ingest_rows(fleet.A, table.to_reader(100), partition="1")["added_row_count"] == len(table)


def test_repeated_ingest_of_a_query_on_a_reader_is_refused(fleet, table, tmp_path):
    query = duckdb.from_arrow(table.to_reader(100))
    with pytest.raises(coreset.CoresetError):
        coreset.ingest_rows(query, site=fleet.A, config_path=tmp_path / "missing.toml", partition="1")
    with pytest.raises(coreset.InvalidArgumentError, match="had already been read"):
        fleet.ingest_rows(fleet.A, query, partition="1")


def test_stream_without_rows_needs_allow_empty(fleet, table):
    reader = table.to_reader()
    reader.read_all()
    with pytest.raises(coreset.InvalidArgumentError, match="allow_empty=True"):
        fleet.ingest_rows(fleet.A, reader, partition="1")
    assert fleet.ingest_rows(fleet.A, table[:0].to_reader(), partition="1", allow_empty=True)["row_count"] == 0
    assert fleet.ingest_rows(fleet.A, table[:0], partition="2")["added_partitions"] == ["2"]


def test_fit_does_not_continue_a_reader_after_a_failure(table):
    reader = table.append_column("g", [np.where(np.arange(len(table)) == 650, np.nan, 1)]).to_reader(100)
    with pytest.raises(coreset.InvalidArgumentError, match="row 650"):
        coreset.CoresetKMeans(4).fit(reader)
    with pytest.raises(coreset.InvalidArgumentError, match="can be read only once"):
        coreset.CoresetKMeans(4).fit(reader, skip_invalid_rows=True)


def test_reader_that_was_refused_for_its_schema_is_still_whole(table):
    reader = table.append_column("user_id", [range(len(table))]).to_reader(100)
    with pytest.raises(coreset.InvalidArgumentError, match="--id-column"):
        coreset.CoresetKMeans(4).fit(reader)
    assert len(coreset.CoresetKMeans(4).fit(reader, id_column="user_id").labels_) == len(table)


def test_fit_transform_reads_a_reader_once(table):
    expected = coreset.CoresetKMeans(4).fit_transform(table)
    np.testing.assert_array_equal(coreset.CoresetKMeans(4).fit_transform(table.to_reader(100)), expected)
