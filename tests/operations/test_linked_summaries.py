"""A directory's `_metadata` is subject to input_roots, as its data files are."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fleet import write_table

import coreset


@pytest.mark.xfail(strict=True, raises=coreset.InvalidArgumentError, reason="only the data files' paths are checked")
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
