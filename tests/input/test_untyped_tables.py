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


@pytest.mark.parametrize("extension", ["parquet", "arrow"])
@pytest.mark.parametrize("feature_columns", [None, ["vector"]])
def test_parts_of_untyped_vectors_are_invalid_rows(fleet, tmp_path, extension, feature_columns):
    directory = tmp_path / "parts"
    directory.mkdir()
    for index, vectors in enumerate([[None, None], make_rows(20).tolist(), [[], None], [[None] * 3]]):
        frame = pd.DataFrame({"shopper": range(100 * index, 100 * index + len(vectors)), "vector": vectors})
        (frame.to_parquet if extension == "parquet" else frame.to_feather)(directory / f"{index}.{extension}")
    options = {"id_column": "shopper", "register": True} | (
        {"feature_columns": feature_columns} if feature_columns else {}
    )
    with pytest.raises(coreset.InvalidArgumentError, match="--skip-invalid-rows"):
        fleet.ingest_rows(Fleet.A, directory, **options)
    report = fleet.ingest_rows(Fleet.A, directory, skip_invalid_rows=True, **options)
    assert (report["row_count"], report["skipped_row_count"]) == (20, 5)
    job_id = fleet.finish_job(fleet.client.assign_labels(fleet.run_job(allow_empty_sites=True)["job_id"]))["job_id"]
    assert fleet.read_labels(job_id, Fleet.A)["id"] == list(range(100, 120))


def test_untyped_column_makes_rows_invalid_only_if_it_is_named(fleet, tmp_path):
    (directory := tmp_path / "parts").mkdir()
    frame = pd.DataFrame(make_rows(20), columns=list("abc"))
    frame.to_parquet(directory / "0.parquet")
    frame[:3].assign(b=None).to_parquet(directory / "1.parquet")
    with pytest.raises(coreset.InvalidArgumentError, match="has type null"):
        fleet.ingest_rows(Fleet.A, directory, skip_invalid_rows=True)
    report = fleet.ingest_rows(Fleet.A, directory, skip_invalid_rows=True, feature_columns=list("abc"))
    assert (report["row_count"], report["skipped_row_count"]) == (20, 3)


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
