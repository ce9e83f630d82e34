"""Losses and drops that the catalog learns from `site-accept`."""

from contextlib import suppress

import pytest
from fleet import Fleet, make_rows, write_table

import coreset
from harness.product import CommandError

A, B, C = Fleet.SITES


def test_job_runs_after_the_accepted_loss_of_a_row_file(fleet):
    fleet.ingest_everywhere(100, partition="1")
    kept_paths = set(fleet.get_disk(A).rglob("*.rows"))
    fleet.ingest_everywhere(20, partition="2")
    (lost_path,) = set(fleet.get_disk(A).rglob("*.rows")) - kept_paths
    lost_path.unlink()
    fleet.run_json("site-accept", site=A)
    assert fleet.run_job()["point_count"] == 340


@pytest.mark.parametrize("is_replaced", [False, True])
def test_job_runs_after_an_acceptance_has_replayed_an_ingest_and_its_drop(fleet, tmp_path, is_replaced):
    fleet.ingest_everywhere(100, partition="1")
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    fleet.ingest_everywhere(20, partition="2")
    if is_replaced:
        fleet.ingest_rows(A, make_rows(100), partition="1", replace=True)
    else:
        coreset.drop_partitions("2", site=A, config_path=fleet.config_path)
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    for site in Fleet.SITES:
        fleet.run_json("site-accept", site=site)
    fleet.client.confirm_restore()
    assert fleet.run_job()["point_count"] == 340


def test_accepted_loss_spares_the_replaced_rows_that_a_replica_retains(fleet):
    fleet.ingest_rows(A, make_rows(100), partition="1")
    fleet.ingest_rows(B, make_rows(100), partition="1", replica_of=A)
    job_id = fleet.run_job(allow_empty_sites=True)["job_id"]
    fleet.ingest_rows(A, make_rows(20), partition="2", replace=True)
    fleet.replace_disk(A)
    fleet.run_command("site-accept", site=A)
    assert fleet.finish_job(fleet.client.rerun_job(job_id))["rerun"]["is_identical"]


def change_schema_and_restore(fleet, tmp_path):
    fleet.ingest_rows(A, make_rows(100), partition="1")
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    coreset.drop_partitions("1", site=A, config_path=fleet.config_path)
    path = write_table(tmp_path / "2.parquet", id=range(20), **dict(zip("xyz", make_rows(20).T, strict=True)))
    fleet.ingest_rows(B, path, replica_of=A, partition="2", id_column="id")
    fleet.restore_job_store(tmp_path / "backup.sqlite")


def test_refused_acceptance_of_another_schema_names_the_remedy(fleet, tmp_path):
    change_schema_and_restore(fleet, tmp_path)
    with pytest.raises(CommandError, match="site-accept` at those first"):
        fleet.run_command("site-accept", site=B, replica_of=A)
    fleet.run_command("site-accept", site=A)
    fleet.run_command("site-accept", site=B, replica_of=A)
    fleet.client.confirm_restore()
    assert fleet.run_job(allow_empty_sites=True)["point_count"] == 20


@pytest.mark.xfail(strict=True, raises=CommandError, reason="only the other holder knows that the old rows are dropped")
def test_holders_are_accepted_in_any_sequence_after_a_change_of_the_schema(fleet, tmp_path):
    change_schema_and_restore(fleet, tmp_path)
    fleet.run_command("site-accept", site=B, replica_of=A)


def accept_replica_first(fleet):
    """Returns the names of site A's partitions after `site-accept` at B, A and B, of which B's may be refused."""
    with suppress(CommandError):
        fleet.run_command("site-accept", site=B, replica_of=A)
    fleet.run_command("site-accept", site=A)
    with suppress(CommandError):
        fleet.run_command("site-accept", site=B, replica_of=A)
    site = next(site for site in fleet.client.list_partitions() if site["site"] == A)
    return [partition["name"] for partition in site["partitions"]]


def test_acceptance_of_other_column_names_keeps_the_rows_that_another_holder_renamed(fleet, tmp_path):
    def write_rows(row_count, names):
        return write_table(tmp_path / f"{row_count}.parquet", **dict(zip(names, make_rows(row_count).T, strict=True)))

    fleet.ingest_rows(A, write_rows(100, "abc"), partition="1")
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    fleet.ingest_rows(A, write_rows(100, "xyz"), partition="1")
    fleet.ingest_rows(B, write_rows(20, "xyz"), replica_of=A, partition="2")
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    assert accept_replica_first(fleet) == ["1", "2"]


def test_acceptance_of_other_columns_keeps_the_rows_from_before_an_earlier_restore(fleet, tmp_path):
    fleet.back_up_job_store(tmp_path / "empty.sqlite")
    fleet.ingest_rows(A, make_rows(100), partition="1")
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    fleet.restore_job_store(tmp_path / "empty.sqlite")
    fleet.client.confirm_restore()
    fleet.ingest_rows(B, make_rows(20)[:, :2], replica_of=A, partition="2")
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    assert "1" in accept_replica_first(fleet)
