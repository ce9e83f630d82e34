"""input_roots hold for every file that an operation opens, including `_metadata`, at the time that it opens it."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fleet import write_table

import coreset


def test_site_follows_no_metadata_link_out_of_its_input_roots(fleet, tmp_path):
    table, footers = pa.table({"x": [1.0]}), []
    pq.write_table(table, tmp_path / "outside.parquet", metadata_collector=footers)
    footers[0].set_file_path("outside.parquet")
    pq.write_metadata(table.schema, tmp_path / "_metadata", metadata_collector=footers)
    directory = write_table(fleet.input_root / "day/part-0.parquet", x=[2.0]).parent
    (directory / "_metadata").symlink_to(tmp_path / "_metadata")
    operation = fleet.client.ingest_files(str(directory), excluded_sites=[fleet.B, fleet.C])
    with pytest.raises(coreset.PermissionDeniedError, match="input_roots"):
        fleet.finish_operation(operation)


def test_site_opens_no_metadata_above_its_input_roots(fleet):
    table, footers = pa.table({"x": [1.0]}), []
    pq.write_table(table, fleet.input_root.parent / "outside.parquet", metadata_collector=footers)
    footers[0].set_file_path(f"{fleet.input_root.name}/day/outside.parquet")
    pq.write_metadata(table.schema, fleet.input_root.parent / "_metadata", metadata_collector=footers)
    directory = write_table(fleet.input_root / "day/part-0.parquet", x=[2.0]).parent
    fleet.finish_operation(fleet.client.ingest_files(str(directory), partition="day", sites=[fleet.A]))
    assert fleet.list_partition_names()[0] == ["day"]
