"""An input is read whole, or refused."""

from contextlib import suppress

import duckdb
import pandas as pd
import pyarrow as pa
import pytest
from fleet import make_rows

import coreset
from harness.product import CommandError, run_job


def test_duckdb_relation_is_ingested_whole_after_a_preview(fleet, tmp_path):
    pd.DataFrame(make_rows(6000), columns=list("xyz")).to_parquet(path := tmp_path / "rows.parquet")
    with duckdb.connect(config={"threads": 1}) as connection:
        relation = connection.read_parquet(str(path))
        relation.fetchone()
        assert fleet.ingest_rows(fleet.A, relation)["added_row_count"] == 6000


def test_numbers_with_swiss_thousands_separators_are_not_skipped_as_invalid(tmp_path):
    lines = [f"{spend:,.2f};{spend % 7}\n".replace(",", "\u2019") for spend in range(500, 1500, 10)]
    (path := tmp_path / "rows.csv").write_text("spend;visits\n" + "".join(lines), encoding="utf-8")
    with pytest.raises(CommandError, match="without number formatting"):
        run_job(path, tmp_path / "output", k=2, threads=2, skip_invalid_rows=True)


def test_duckdb_relation_of_a_data_frame_is_fitted_and_labeled_whole_after_a_preview():
    with duckdb.connect(config={"threads": 1}) as connection:
        relation = connection.from_df(pd.DataFrame(make_rows(6000), columns=list("xyz")))
        relation.fetchmany(3)
        model = coreset.CoresetKMeans(2, thread_count=2).fit(relation)
        relation.fetchone()
        assert len(model.labels_) == len(model.predict(relation)) == 6000


def test_partly_read_ipc_stream_is_refused(tmp_path):
    table = pa.table(pd.DataFrame(make_rows(100), columns=list("xyz")))
    with pa.ipc.new_stream(path := tmp_path / "rows.arrows", table.schema) as writer:
        writer.write_table(table, max_chunksize=50)
    model = coreset.CoresetKMeans(2, thread_count=2).fit(pa.ipc.open_stream(path))
    reader = pa.ipc.open_stream(path)
    reader.read_next_batch()
    with pytest.raises(coreset.InvalidArgumentError, match="open it again"):
        model.predict(reader)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only an IPC reader tells how many batches it has returned"
)
def test_partly_read_reader_of_a_table_is_read_whole_or_refused():
    reader = pa.table(pd.DataFrame(make_rows(100), columns=list("xyz"))).to_reader(50)
    reader.read_next_batch()
    with suppress(coreset.InvalidArgumentError):
        assert len(coreset.CoresetKMeans(2, thread_count=2).fit(reader).labels_) == 100


def test_lines_between_stray_quotes_need_an_option(fleet, tmp_path):
    (path := tmp_path / "rows.csv").write_text('note,x,y\n"big,1,2\n32",3,4\nsmall,5,6\n')
    with pytest.raises(coreset.InvalidArgumentError, match="joins lines 2 to 3"):
        fleet.ingest_rows(fleet.A, path, ignore_columns=["note"])
    assert (
        fleet.ingest_rows(fleet.A, path, ignore_columns=["note"], allow_multiline_fields=True)["added_row_count"] == 2
    )
