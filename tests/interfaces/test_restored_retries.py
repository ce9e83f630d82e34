"""Unchanged ingests without a key while the catalog lacks another holder's commands."""

import pytest
from test_accepted_holders import accept_holders, each_sequence, restore_and_accept
from test_holder_ingests import ENTRY_TABLES, A, B, damage_catalog, site, write_day
from test_overlapping_copies import list_row_counts

import coreset

__all__ = ["site"]

lacks_order = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk has the order of the later ingest")


@pytest.mark.parametrize("restore_count", [1, 2])
@pytest.mark.parametrize("is_replacement", [False, True])
def test_retry_during_a_restore_undoes_no_ingest_of_another_holder(site, is_replacement, restore_count):
    site.ingest_rows([A, B], 100, partition="1", replace=is_replacement)
    site.back_up_job_store()
    site.ingest_rows([A], 20, partition="2" if is_replacement else "1")
    expected = list_row_counts(site)
    site.restore_job_store()
    with pytest.raises(coreset.ConflictError, match="confirm-restore"):
        site.ingest_rows([B], 100, partition="1", replace=is_replacement)
    if restore_count > 1:
        site.restore_job_store()
    accept_holders(site, [A, B])
    assert list_row_counts(site) == expected


@pytest.mark.parametrize("holders", [[A], [A, B]])
def test_restore_refuses_no_ingest_that_cannot_be_a_late_retry(site, holders):
    site.ingest_rows(holders, 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([A], 20, partition="2")
    site.restore_job_store()
    accept_holders(site, holders)
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([A], 100, partition="1", key="new")
    site.ingest_rows(holders, 3, partition="3")
    site.fleet.client.confirm_restore()
    site.ingest_rows(holders, 100, partition="1")
    assert site.count_job_rows() == 123


@pytest.mark.parametrize("is_restored_again", [True, False])
def test_stale_directory_with_a_new_day_undoes_no_ingest_during_a_restore(site, is_restored_again):
    directory = write_day(site.directory / "days", 1, 100)
    site.ingest_rows([A, B], directory)
    site.back_up_job_store()
    site.ingest_rows([A], 20, partition="1")
    site.restore_job_store()
    with pytest.raises(coreset.ConflictError, match="site-accept"):
        site.ingest_rows([B], write_day(directory, 2, 3))
    (restore_and_accept if is_restored_again else accept_holders)(site, [A, B])
    assert list_row_counts(site)["1"] == 20


@each_sequence
@pytest.mark.parametrize("fault", [None, "damage", pytest.param("restore", marks=lacks_order)])
def test_unkeyed_ingest_prevails_over_a_replacement_whose_reservation_was_lost(site, fault, holders):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.interrupt_ingest(A, 20, partition="2", replace=True)
    site.restore_job_store()
    site.fleet.client.confirm_restore()
    site.ingest_rows([B], 100, partition="1")
    site.ingest_rows([B], 30, partition="3")
    if fault == "restore":
        site.restore_job_store()
    if fault == "damage":
        damage_catalog(site.fleet, ENTRY_TABLES)
    accept_holders(site, holders)
    assert list_row_counts(site).get("1") == 100


@each_sequence
def test_repair_revokes_no_partition_that_an_interrupted_purge_spares(site, holders):
    site.ingest_rows([A, B], 100, partition="1")
    site.interrupt_ingest(B, 20, partition="2", replace=True, purge=True)
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([A], 30, partition="3")
    job_id = site.run_job()["job_id"]
    damage_catalog(site.fleet, ENTRY_TABLES)
    accept_holders(site, holders)
    assert site.fleet.finish_job(site.fleet.client.rerun_job(job_id))["rerun"]["is_identical"]


def test_late_retry_is_refused_after_every_holder_was_accepted(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([A], 20, partition="1")
    site.restore_job_store()
    accept_holders(site, [A, B])
    with pytest.raises(coreset.ConflictError, match="replaced or dropped"):
        site.ingest_rows([B], 100, partition="1")
    assert list_row_counts(site) == {"1": 20}


def test_second_restore_returns_an_ingest_that_a_retry_undid_after_an_early_confirmation(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([A], 20, partition="1")
    site.restore_job_store()
    site.fleet.client.confirm_restore()
    site.fleet.expect_refusal("but the job store has recorded", allow_empty_sites=True)
    site.ingest_rows([B], 100, partition="1")
    restore_and_accept(site, [A, B])
    assert list_row_counts(site) == {"1": 20}


@lacks_order
@each_sequence
@pytest.mark.parametrize("is_drop", [False, True])
def test_unkeyed_ingest_after_a_job_prevails_over_a_removal_whose_reservation_was_lost(site, is_drop, holders):
    directory = write_day(site.directory / "days", 1, 100)
    site.ingest_rows([A, B], directory)
    site.back_up_job_store()
    if is_drop:
        site.interrupt_command(A, "drop-partition", "1")
    else:
        site.interrupt_ingest(A, 20, partition="2", replace=True)
    site.restore_job_store()
    site.fleet.client.confirm_restore()
    assert site.count_job_rows() == 100
    versions = [site.ingest_rows([B], directory)["duplicate_version"] for _ in range(3)]
    restore_and_accept(site, holders)
    assert list_row_counts(site).get("1") == 100
    assert versions == [1, 2, 2]


@pytest.mark.parametrize("is_purge", [False, True])
def test_second_restore_returns_the_commands_that_a_retry_undid_beside_an_older_disk(site, is_purge):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    older_disk = site.copy_disk(A, "older")
    if is_purge:
        site.fleet.set_node_state(B, "cut")
        site.drop_partition(A, "1", purge=True)
    else:
        site.ingest_rows([A], 20, partition="1")
    site.restore_job_store()
    newest_disk = site.copy_disk(A, "newest")
    site.fleet.replace_disk(A, older_disk)
    accept_holders(site, [A, B])
    site.fleet.client.confirm_restore()
    assert site.count_job_rows() == 100
    site.ingest_rows([B], 100, partition="1")
    site.restore_job_store()
    site.fleet.replace_disk(A, newest_disk)
    accept_holders(site, [A, B])
    assert list_row_counts(site) == ({} if is_purge else {"1": 20})
