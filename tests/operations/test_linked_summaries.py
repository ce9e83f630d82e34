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


@pytest.mark.parametrize("summary", ["stale", "complete", "link"])
def test_site_checks_metadata_above_its_input_roots_unless_it_is_a_link(fleet, tmp_path, summary):
    table, footers = pa.table({"x": [1.0]}), []
    for name in ("elsewhere/secret.parquet", f"{fleet.input_root.name}/day/part-0.parquet"):
        pq.write_table(table, tmp_path / "part.parquet", metadata_collector=footers)
        footers[-1].set_file_path(name)
    path = fleet.input_root.parent / "_metadata"
    pq.write_metadata(table.schema, path, metadata_collector=footers)
    if summary == "link":
        path.symlink_to(path.rename(tmp_path / "linked_metadata"))
    directory = write_table(fleet.input_root / "day/part-0.parquet", x=[2.0]).parent
    if summary != "complete":
        write_table(directory / "part-1.parquet", x=[3.0])
    operation = fleet.client.ingest_files(str(directory), partition="day", sites=[fleet.A])
    if summary == "stale":
        with pytest.raises(coreset.CoresetError, match=r"does not list path=\S*part-1") as error:
            fleet.finish_operation(operation)
        assert "secret" not in str(error.value)
    else:
        fleet.finish_operation(operation)
    assert fleet.list_partition_names()[0] == ([] if summary == "stale" else ["day"])
