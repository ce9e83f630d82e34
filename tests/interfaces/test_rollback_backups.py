"""Disk backups and purges that follow an ingest which another holder has overtaken."""

import shutil

import pytest
from test_holder_ingests import ENTRY_TABLES, A, B, damage_catalog, site
from test_overlapping_copies import (
    NEW_ROW_COUNT,
    assert_row_counts_survive_restore,
    delay_record,
    finish_ingest,
    list_row_counts,
    start_ingest,
    write_days,
)

import coreset

__all__ = ["site", "start_ingest"]


@pytest.mark.parametrize("is_control", [False, True])
def test_disk_backup_with_an_interrupted_replacement_keeps_a_current_partition(site, start_ingest, is_control):
    site.ingest_rows([A, B], 5, partition="0")
    site.ingest_rows([B], 100, partition="1")
    ingest = start_ingest(B, NEW_ROW_COUNT, "--partition", "1")
    site.interrupt_command(A, "ingest", write_days(site, {"0": 5, "1": 100, "2": 20}), "--replace")
    assert finish_ingest(ingest) == 0
    disk_copy = site.copy_disk(A, "copy")
    site.ingest_rows([A], write_days(site, {"0": 5, "1": NEW_ROW_COUNT, "2": 20}))
    site.fleet.replace_disk(A, site.copy_disk(A, "later") if is_control else disk_copy)
    site.accept_disk(A)
    assert list_row_counts(site) == {"0": 5, "1": NEW_ROW_COUNT, "2": 20}


@pytest.mark.parametrize(
    "is_control",
    [
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="site-accept applies the refused replacement"
            ),
        ),
        True,
    ],
)
@pytest.mark.parametrize("event", ["replacement", "restore", "damage"])
def test_disk_backup_with_a_refused_replacement_keeps_earlier_partitions(site, event, is_control):
    expected = {"1": 100, "2": 20}
    site.ingest_rows([A], write_days(site, expected))
    site.back_up_job_store()
    disk_copy = back_up_refused_replacement(site, {})
    if is_control:
        disk_copy = site.copy_disk(A, "later")
    if event == "replacement":
        site.ingest_rows([A], write_days(site, expected | {"3": 3}), replace=True)
    elif event == "restore":
        site.restore_job_store()
    else:
        damage_catalog(site.fleet, ENTRY_TABLES)
    site.accept_disk(B)
    site.fleet.replace_disk(A, disk_copy)
    site.accept_disk(A)
    assert list_row_counts(site) == expected


counts_as_purged = pytest.mark.xfail(
    strict=True, raises=coreset.ConflictError, reason="rows that the purge spared count as purged"
)


@pytest.mark.parametrize(
    ("holders", "is_control"),
    [([B, A], False), ([B, A], True), pytest.param([B], False, marks=counts_as_purged), ([B], True)],
)
def test_rows_that_a_purge_spared_can_be_ingested_after_a_rolled_back_copy(site, start_ingest, holders, is_control):
    directory = write_days(site, {"1": 100, "2": 20})
    site.ingest_rows([B], directory)
    ingest = start_ingest(B, NEW_ROW_COUNT, "--partition", "1")
    if not is_control:
        site.interrupt_command(A, "ingest", directory)
    assert finish_ingest(ingest) == 0
    site.accept_disk(A)
    site.ingest_rows(holders, write_days(site, {"1": 30, "2": 20}), replace=True, purge=True)
    site.drop_partition(A, "2")
    site.ingest_rows([A], directory)
    assert site.count_job_rows() == 50


def back_up_refused_replacement(site, row_counts):
    """Returns a copy of A's disk with a replacement that B's copy of partition 2 overtakes."""
    with delay_record(site, A, row_counts, replace=True) as replacement:
        disk_copy = shutil.copytree(site.fleet.get_disk(A), site.directory / "copy")
        site.ingest_rows([B], 20, partition="2")
    with pytest.raises(coreset.ConflictError):
        replacement.result()
    return disk_copy


@pytest.mark.parametrize("change", ["none", "drop", "purge", "ingest"])
def test_repeated_rollback_keeps_later_ingests_and_drops(site, change):
    site.ingest_rows([A], write_days(site, {"1": 100, "2": 20}))
    site.back_up_job_store()
    disk_copy = back_up_refused_replacement(site, {"1": 50, "3": 3})
    site.ingest_rows([A], 7, partition="late")
    # Without a current partition at B, an older disk returns its replaced and dropped contents.
    site.drop_partition(A, "2")
    expected = {"1": 100, "late": 7}
    if change == "ingest":
        site.ingest_rows([A], 60, partition="1")
    elif change != "none":
        site.drop_partition(A, "1", purge=change == "purge")
        del expected["1"]
    for _ in range(2):
        site.fleet.replace_disk(A, disk_copy)
        site.accept_disk(A)
        assert site.count_job_rows() == sum(expected.values())
    assert change != "purge" or not site.has_stored_rows(A, 100)
    # The restored disk and job store both lack the drop of partition 2, so B must have applied it.
    site.fleet.run_command("site-collect", site=B)
    site.ingest_rows([A], 3, partition="3")
    assert_row_counts_survive_restore(site, expected | {"3": 3})
