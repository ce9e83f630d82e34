"""An unnamed `ingest --all-sites --replace` after a purge."""

import pytest
from fleet import make_rows, write_table

import coreset


def replace_rows(fleet, name):
    path = fleet.input_root / f"{name}.parquet"
    return fleet.finish_operation(fleet.client.ingest_files(path, sites=[fleet.A], replace=True))


def write_rows(fleet, name, row_count):
    write_table(fleet.input_root / f"{name}.parquet", embedding=make_rows(row_count, row_count).tolist())


def test_only_a_replacement_that_may_precede_the_purge_is_refused(fleet):
    write_rows(fleet, "nightly", 10)
    replace_rows(fleet, "nightly")
    with pytest.raises(coreset.InvalidArgumentError):
        replace_rows(fleet, "failed")
    write_rows(fleet, "failed", 11)
    write_rows(fleet, "kept", 9)
    fleet.ingest_rows(fleet.A, fleet.input_root / "kept.parquet", replace=True, purge=True)
    for name in ("failed", "nightly"):
        with pytest.raises(coreset.ConflictError, match="--if-version"):
            replace_rows(fleet, name)
    for row_count in (12, 13):
        write_rows(fleet, "nightly", row_count)
        assert replace_rows(fleet, "nightly")["added_row_count"] == row_count
    with pytest.raises(coreset.ConflictError, match="--if-version"):
        replace_rows(fleet, "failed")
