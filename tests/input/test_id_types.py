"""IDs return with the type of their column, or as text if the files' types differ."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import coreset
from harness.product import run_command

WIDE_TYPES = [pa.uint64(), pa.decimal128(22, 2), pa.decimal256(50, 0)]


def make_table(ids, id_type):
    return pa.table({"user": pa.array(ids).cast(id_type), "x": np.arange(len(ids), dtype=float)})


def make_wide_table(id_type):
    return make_table(pa.array([0, 2**63, 2**64 - 1], pa.uint64()), id_type)


def export_ids(fleet, site, path):
    job_id = fleet.run_json("assign", fleet.run_job(1, allow_empty_sites=True)["job_id"])["job_id"]
    fleet.run_command("export-labels", job_id, site=site, output=path)
    return pq.read_table(path)["id"].combine_chunks()


@pytest.mark.parametrize("id_type", WIDE_TYPES, ids=str)
def test_fit_returns_numeric_ids(tmp_path, id_type):
    table = make_wide_table(id_type)
    pq.write_table(table, path := tmp_path / "rows.parquet")
    for source in (table, path):
        ids = coreset.CoresetKMeans(1, thread_count=2).fit(source, id_column="user").ids_
        assert ids.tolist() == table["user"].to_pylist()
        assert ids.dtype == (np.uint64 if id_type == pa.uint64() else object)


def test_exported_ids_are_text_once_any_site_has_text(fleet, tmp_path):
    table = make_wide_table(pa.uint64())
    fleet.ingest_rows(fleet.B, table, id_column="user")
    assert export_ids(fleet, fleet.B, tmp_path / "1.parquet") == table["user"].combine_chunks()
    fleet.ingest_rows(fleet.A, make_table([7], pa.uint64()), id_column="user")
    fleet.ingest_rows(fleet.A, make_table(["u8", "u9"], pa.string()), id_column="user")
    assert export_ids(fleet, fleet.A, tmp_path / "2.parquet").to_pylist() == ["7", "u8", "u9"]
    assert export_ids(fleet, fleet.B, tmp_path / "3.parquet").type == pa.string()


def test_decimal_ids_get_the_largest_precision(fleet, tmp_path):
    (directory := tmp_path / "rows").mkdir()
    for index, (value, precision) in enumerate([("1.5", 2), ("-12345.5", 6), ("22.5", 3)]):
        table = make_table([Decimal(value)], pa.decimal128(precision, 1))
        pq.write_table(table, directory / f"{index}.parquet")
        fleet.ingest_rows(fleet.A, table, id_column="user", partition=str(index))
    expected_ids = pa.array(map(Decimal, ["1.5", "-12345.5", "22.5"]), pa.decimal128(6, 1))
    assert export_ids(fleet, fleet.A, tmp_path / "exported.parquet") == expected_ids
    coreset.CoresetKMeans(1, thread_count=2).fit(table.select(["x"])).save(model_path := tmp_path / "model.cbor")
    run_command("predict", directory, model=model_path, id_column="user", output=tmp_path / "labels.parquet")
    assert pq.read_table(tmp_path / "labels.parquet")["id"].combine_chunks() == expected_ids
