"""`site-accept` at the holders of a site that was retired, or whose entry in the catalog was damaged."""

import pytest
from test_holder_ingests import ENTRY_TABLES, A, B, C, damage_catalog, site  # noqa: F401 (a fixture)
from test_holder_purges import make_table
from test_overlapping_copies import (  # noqa: F401 (a fixture)
    NEW_ROW_COUNT,
    OLD_ROW_COUNT,
    finish_ingest,
    list_row_counts,
    start_ingest,
)

import coreset
from harness.product import CommandError
from polling import wait_until

# ruff: noqa: F811

each_sequence = pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["replica_last", "replica_first"])


def parametrize_damage(reason=None):
    """Damages no copy of the entry, each one, and both, which is expected to fail if there is a `reason`."""
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason) if reason else ()
    cases = [[], *([table] for table in ENTRY_TABLES), pytest.param(ENTRY_TABLES, marks=mark)]
    return pytest.mark.parametrize("damaged_tables", cases, ids="+".join)


def set_holder_states(site, state):
    for holder in (A, B):
        site.fleet.set_node_state(holder, state)


def accept_holders(site, holders):
    for holder in holders:
        site.accept_disk(holder)


def restore_and_accept(site, holders):
    site.restore_job_store()
    accept_holders(site, holders)
    site.fleet.client.confirm_restore()


@pytest.mark.parametrize("holders", [(A, B), (B, A), (B,)])
@pytest.mark.parametrize("has_replaced_contents", [False, True])
def test_retired_site_returns_with_the_rows_that_a_replica_lacks(site, holders, has_replaced_contents):
    site.ingest_rows([A, B], 100, partition="1")
    if has_replaced_contents:
        site.ingest_rows([A, B], 5, partition="2")
    site.ingest_rows([A], 20, partition="2")
    expected = site.run_job()
    set_holder_states(site, "cut")
    site.fleet.run_command("site-retire", site=A)
    accept_holders(site, holders)
    set_holder_states(site, "up")
    assert site.list_partitions() == {"1": (100, [A, B]), "2": (20, [A])}
    report = site.run_job()
    assert report["digest"] == expected["digest"]
    assert report["job_id"] in site.drop_partition(A, "2", purge=True)["affected_job_ids"]


@each_sequence
def test_restore_keeps_the_rows_of_a_new_holder_of_a_repaired_site(site, holders):
    site.ingest_rows([A], 100, partition="1")
    damage_catalog(site.fleet, ENTRY_TABLES)
    site.accept_disk(A)
    site.back_up_job_store()
    site.ingest_rows([B], 100, partition="1")
    site.ingest_rows([B], 20, partition="2")
    restore_and_accept(site, holders)
    assert site.count_job_rows() == 120


def test_restore_of_a_damaged_entry_keeps_later_commands(site):
    for name, row_count in (("kept", 100), ("replaced", 200), ("dropped", 400), ("repeated", 8)):
        site.ingest_rows([A], row_count, partition=name)
    site.drop_partition(A, "repeated")
    damage_catalog(site.fleet, ENTRY_TABLES)
    site.back_up_job_store()
    site.accept_disk(A)
    for name, row_count in (("added", 20), ("replaced", 40), ("repeated", 8)):
        site.ingest_rows([A], row_count, partition=name)
    site.drop_partition(A, "dropped")
    restore_and_accept(site, [A])
    assert site.count_job_rows() == 168


def purge_without_replica_and_damage_entry(site, damaged_tables=ENTRY_TABLES):
    site.ingest_rows([A, B], 20, partition="2")
    stale_disk = site.copy_disk(B, "stale")
    site.drop_partition(A, "2", purge=True)
    damage_catalog(site.fleet, damaged_tables)
    site.fleet.replace_disk(B, stale_disk)


@each_sequence
def test_repair_of_a_site_without_partitions_returns_no_purged_rows(site, holders):
    purge_without_replica_and_damage_entry(site)
    accept_holders(site, holders)
    assert site.list_partitions() == {}


def test_repair_at_only_a_stale_holder_returns_no_purged_rows(site):
    site.ingest_rows([A, B], 100, partition="1")
    purge_without_replica_and_damage_entry(site)
    site.accept_disk(B)
    assert "2" not in site.list_partitions()


def test_repair_at_a_stale_holder_undoes_no_drop_that_was_accepted_after_a_restore(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([A], 20, partition="2")
    site.back_up_job_store()
    site.ingest_rows([B], 20, partition="2")
    stale_disk = site.copy_disk(B, "stale")
    site.drop_partition(A, "2")
    restore_and_accept(site, [A])
    damage_catalog(site.fleet, ENTRY_TABLES)
    site.fleet.replace_disk(B, stale_disk)
    site.accept_disk(B)
    assert list_row_counts(site) == {"1": 100}


@parametrize_damage("the history equals that of a retirement")
def test_repair_at_only_a_stale_holder_keeps_a_purged_site_empty(site, damaged_tables):
    purge_without_replica_and_damage_entry(site, damaged_tables)
    site.accept_disk(B)
    assert site.list_partitions() == {}


@each_sequence
def test_restore_of_a_damaged_entry_keeps_dropped_rows_that_another_holder_ingested_again(site, holders):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([A], 20, partition="2")
    site.drop_partition(A, "2")
    damage_catalog(site.fleet, ENTRY_TABLES)
    site.back_up_job_store()
    accept_holders(site, [A, B])
    site.ingest_rows([B], 20, partition="2")
    restore_and_accept(site, holders)
    assert site.count_job_rows() == 120


@each_sequence
def test_retired_site_returns_with_a_partition_whose_drop_was_undone(site, holders):
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([A], 20, partition="2")
    disk_copy = site.copy_disk(A, "copy")
    site.drop_partition(A, "2")
    site.fleet.replace_disk(A, disk_copy)
    site.accept_disk(A)
    site.ingest_rows([B], 100, partition="1")
    set_holder_states(site, "cut")
    site.fleet.run_command("site-retire", site=A)
    accept_holders(site, holders)
    set_holder_states(site, "up")
    assert site.count_job_rows() == 120


def retire_without_replica(site):
    site.fleet.set_node_state(B, "cut")
    site.fleet.run_command("site-retire", site=A)
    site.fleet.run_command("site-collect", site=A)


@pytest.mark.parametrize(
    ("column_prefix", "expected_message"), [("x", "rows and IDs of a file of partition=1"), ("y", "columns differ")]
)
def test_retired_site_does_not_return_replica_rows_that_conflict(site, column_prefix, expected_message):
    site.ingest_rows([A, B], make_table(100, "x"), partition="1", id_column="id")
    retire_without_replica(site)
    site.fleet.ingest_rows(site=C, source=make_table(100, column_prefix), id_column="id")
    with pytest.raises(CommandError, match=f"{expected_message}.*site-collect"):
        site.accept_disk(A)
    site.fleet.run_command("site-collect", site=B)
    assert site.accept_disk(A)["site_row_count"] == 0
    site.fleet.set_node_state(B, "up")
    assert site.count_job_rows() == 100


def test_acceptance_reports_the_returned_rows_of_a_replica(site):
    site.ingest_rows([A, B], 100, partition="1")
    retire_without_replica(site)
    report = site.accept_disk(A)
    assert (report["accepted"]["row_count"], report["site_row_count"]) == (0, 100)


def accept_loss_of_partition(site):
    site.ingest_rows([A], 100, partition="1")
    disk_copy = site.copy_disk(A, "copy")
    site.ingest_rows([A], 20, partition="2")
    site.fleet.replace_disk(A, disk_copy)
    site.accept_disk(A)


def ingest_at_new_holder_and_restore(site, holders):
    site.ingest_rows([B], 100, partition="1")
    site.ingest_rows([B], 20, partition="2")
    restore_and_accept(site, holders)


@each_sequence
def test_restore_of_a_repaired_entry_keeps_lost_rows_that_a_new_holder_ingested_again(site, holders):
    accept_loss_of_partition(site)
    damage_catalog(site.fleet, ENTRY_TABLES)
    site.accept_disk(A)
    site.back_up_job_store()
    ingest_at_new_holder_and_restore(site, holders)
    assert site.count_job_rows() == 120


@each_sequence
@parametrize_damage()
def test_restore_of_a_damaged_entry_keeps_lost_rows_that_a_new_holder_ingested_again(site, holders, damaged_tables):
    accept_loss_of_partition(site)
    damage_catalog(site.fleet, damaged_tables)
    site.back_up_job_store()
    site.accept_disk(A)
    ingest_at_new_holder_and_restore(site, holders)
    assert site.count_job_rows() == 120


@pytest.mark.parametrize("holder", [A, B])
def test_retirement_purge_covers_an_interrupted_ingest_after_the_site_returns(site, holder):
    site.ingest_rows([A, B], 100, partition="1")
    set_holder_states(site, "cut")
    site.interrupt_ingest(holder, 20, partition="2")
    site.fleet.run_command("site-retire", site=A, purge=True)
    site.accept_disk(A)
    site.ingest_rows([A, B], 30, partition="3")
    assert site.list_partitions() == {"3": (30, [A, B])}
    assert not site.has_stored_rows(holder, 20)


@parametrize_damage()
def test_acceptance_applies_all_or_none_of_an_interrupted_replacement(site, damaged_tables):
    site.ingest_rows([A, B], 100, partition="1")
    site.interrupt_ingest(B, 20, partition="2", replace=True, purge=True)
    site.ingest_rows([A], 30, partition="3")
    damage_catalog(site.fleet, damaged_tables)
    accept_holders(site, [A, B])
    assert set(site.list_partitions()) in ({"1", "3"}, {"2", "3"})


@each_sequence
@pytest.mark.parametrize("damaged_tables", [[], ENTRY_TABLES], ids="+".join)
def test_repair_spares_a_partition_that_was_ingested_again_after_an_interrupted_purge(site, holders, damaged_tables):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([A, B], 7, partition="replaced")
    site.interrupt_ingest(B, 20, partition="2", replace=True, purge=True)
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([A], 30, partition="3")
    damage_catalog(site.fleet, damaged_tables)
    accept_holders(site, holders)
    assert list_row_counts(site) == {"1": 100, "2": 20, "3": 30}
    site.ingest_rows([A], 20, partition="2")
    assert site.count_job_rows() == 150


@pytest.mark.parametrize("damaged_tables", [[], ["catalog_sites"], ENTRY_TABLES], ids="+".join)
def test_holder_with_a_replaced_append_can_be_accepted_first(site, damaged_tables):
    site.ingest_rows([A], 20)
    site.ingest_rows([B], 100, replace=True)
    damage_catalog(site.fleet, damaged_tables)
    accept_holders(site, [A, B])
    assert site.count_job_rows() == 100


def test_followed_purge_of_rows_that_the_backup_lacks_outlives_a_restore(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([A, B], 20, partition="2")
    disk_copy = site.copy_disk(B, "copy")
    site.fleet.client.retire_site(A, purge=True)
    wait_until(lambda: not site.has_stored_rows(A, 20))
    site.restore_job_store()
    site.fleet.replace_disk(B, disk_copy)
    for holder in (A, B):
        site.accept_disk(holder)
    assert list_row_counts(site) == {}


def test_partition_that_a_new_key_kept_against_an_earlier_replacement_outlives_a_restore(site, start_ingest):
    site.ingest_rows([A, B], OLD_ROW_COUNT, partition="1", key="old")
    site.back_up_job_store()
    replacement = start_ingest(B, NEW_ROW_COUNT, "--partition", "2", "--replace")
    later_ingest = start_ingest(A, OLD_ROW_COUNT, "--partition", "1", "--key", "new")
    for process in (replacement, later_ingest):
        finish_ingest(process)
    expected = {"1": OLD_ROW_COUNT, "2": NEW_ROW_COUNT}
    assert list_row_counts(site) == expected
    restore_and_accept(site, [B, A])
    assert list_row_counts(site) == expected


@pytest.mark.parametrize(("key", "is_confirmed"), [(None, False), ("new", False), ("new", True)])
def test_ingest_that_prevailed_over_an_interrupted_drop_outlives_a_second_restore(site, key, is_confirmed):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    if key is None:
        site.ingest_rows([B], 100, partition="1", key="lost")  # The loss of this version reveals the restore.
    site.interrupt_command(A, "drop-partition", "1")
    site.restore_job_store()
    if is_confirmed:
        site.fleet.client.confirm_restore()
    if key is None:
        with pytest.raises(coreset.ConflictError, match="site-accept"):
            site.ingest_rows([B], 100, partition="1")
        accept_holders(site, [A, B])
    site.ingest_rows([B], 100, partition="1", key=key)
    restore_and_accept(site, [A, B])
    assert list_row_counts(site) == {"1": 100}
