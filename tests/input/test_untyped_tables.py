"""Tables and record batches without rows, and columns without a type."""

import pandas as pd
import pyarrow as pa
import pytest
from fleet import Fleet, make_rows

import coreset


@pytest.mark.parametrize("storage", ["frame", "copied", "registered"])
@pytest.mark.parametrize("types", [{}, {"c": float}])
def test_empty_table_without_types_is_an_empty_partition(fleet, tmp_path, storage, types):
    frame = pd.DataFrame(make_rows(20), columns=list("abc")).assign(shopper=range(20))
    options = {"site": Fleet.A, "id_column": "shopper"}
    fleet.ingest_rows(source=frame, partition="1", **options)
    source = pd.DataFrame(columns=frame.columns)  # As pandas.read_sql returns for a query without rows.
    source = source.astype(types)
    if storage != "frame":
        source.to_parquet(source := tmp_path / "rows.parquet")
    fleet.ingest_rows(source=source, partition="2", register=storage == "registered", **options)
    with pytest.raises(coreset.InvalidArgumentError, match="--allow-empty"):
        fleet.ingest_rows(source=source, partition="1", **options)
    job_id = fleet.run_job(first_partition="1", last_partition="2", allow_empty_sites=True)["job_id"]
    job_id = fleet.finish_job(fleet.client.assign_labels(job_id))["job_id"]
    assert fleet.read_labels(job_id, Fleet.A)["id"] == list(range(20))


@pytest.mark.parametrize("is_file", [False, True])
def test_table_with_rows_but_without_types_is_refused(fleet, tmp_path, is_file):
    source = pd.DataFrame({"a": [None]})
    if is_file:
        source.to_parquet(source := tmp_path / "rows.parquet")
    with pytest.raises(coreset.InvalidArgumentError, match="has type null"):
        fleet.ingest_rows(Fleet.A, source)


@pytest.mark.parametrize("batch_row_count", [20, 21])
def test_vectors_are_read_beside_a_column_without_a_type(fleet, tmp_path, batch_row_count):
    frame = pd.DataFrame({"vector": [*make_rows(20).tolist(), [1.0]], "note": None})
    frame.to_feather(tmp_path / "rows.arrow", chunksize=batch_row_count)
    assert fleet.ingest_rows(Fleet.A, tmp_path / "rows.arrow", skip_invalid_rows=True)["row_count"] == 20
    assert fleet.ingest_rows(Fleet.B, frame[:20])["row_count"] == 20


def test_table_with_an_empty_slice_of_strings_is_ingested(fleet):
    columns = dict(zip("xyz", make_rows(200).T, strict=True))
    batch = pa.record_batch(columns | {"shopper": [f"s{index}" for index in range(200)]})
    table = pa.Table.from_batches([batch.slice(0, 100), batch.slice(100, 0), batch.slice(100)])
    assert fleet.ingest_rows(Fleet.A, table, id_column="shopper")["row_count"] == 200
