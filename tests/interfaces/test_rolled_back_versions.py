"""Retries and disk backups of a command whose version was rolled back."""

import shutil

import pytest
from test_holder_ingests import A, B, site  # noqa: F401 (a fixture)
from test_overlapping_copies import (
    NEW_ROW_COUNT,
    assert_row_counts_survive_restore,
    delay_record,
    finish_ingest,
    start_ingest,  # noqa: F401 (a fixture)
    write_days,
)

import coreset

# ruff: noqa: F811


@pytest.mark.parametrize("is_purge", [False, True])
@pytest.mark.parametrize("removing_holder", [A, B])
@pytest.mark.parametrize("is_first_version", [False, True])
def test_retry_of_a_rolled_back_copy_returns_no_purged_rows(
    site, start_ingest, is_first_version, removing_holder, is_purge
):
    site.ingest_rows([B] if is_first_version else [A, B], 5, partition="0")
    site.ingest_rows([B], 100, partition="1")
    site.back_up_job_store()
    replacement = start_ingest(B, NEW_ROW_COUNT, "--partition", "1")
    site.interrupt_ingest(A, 100, partition="1")
    assert finish_ingest(replacement) == 0
    if removing_holder == B:
        site.accept_disk(A)
    site.drop_partition(removing_holder, "1", purge=is_purge)
    if is_purge:
        with pytest.raises(coreset.ConflictError, match="have since been purged"):
            site.ingest_rows([A], 100, partition="1")
    assert site.count_job_rows() == 5
    site.ingest_rows([A], 100, partition="1", key="new" if is_purge else None)
    assert_row_counts_survive_restore(site, {"0": 5, "1": 100})


@pytest.mark.parametrize("removing_holder", [A, B])
@pytest.mark.parametrize("is_first_version", [False, True])
def test_retry_after_a_repeated_rollback_returns_no_purged_rows(site, start_ingest, is_first_version, removing_holder):
    site.ingest_rows([B] if is_first_version else [A, B], 5, partition="0")
    site.ingest_rows([B], 100, partition="1")
    replacement = start_ingest(B, NEW_ROW_COUNT, "--partition", "1")
    site.interrupt_ingest(A, 100, partition="1")
    assert finish_ingest(replacement) == 0
    disk_copy = site.copy_disk(A, "copy")
    site.accept_disk(A)
    site.fleet.replace_disk(A, disk_copy)
    site.accept_disk(A)
    site.drop_partition(removing_holder, "1", purge=True)
    with pytest.raises(coreset.ConflictError, match="have since been purged"):
        site.ingest_rows([A], 100, partition="1")
    assert site.count_job_rows() == 5


@pytest.mark.parametrize("has_later_version", [False, True])
@pytest.mark.parametrize("is_purge", [False, True])
@pytest.mark.parametrize("holders", [[A], [A, B]])
def test_disk_backup_with_a_rolled_back_replacement_drops_nothing(site, holders, is_purge, has_later_version):
    site.ingest_rows(holders, write_days(site, {"1": 100, "2": 20}))
    site.back_up_job_store()
    with delay_record(site, A, {}, replace=True, purge=is_purge) as replacement:
        disk_copy = shutil.copytree(site.fleet.get_disk(A), site.directory / "copy")
        site.ingest_rows([B], 20, partition="2")
    with pytest.raises(coreset.ConflictError):
        replacement.result()
    if has_later_version:
        site.ingest_rows([A], 3, partition="3")
    site.fleet.replace_disk(A, disk_copy)
    site.accept_disk(A)
    assert site.count_job_rows() == 120
    assert_row_counts_survive_restore(site, {"1": 100, "2": 20})


def test_disk_backup_from_before_the_record_of_a_replacement_keeps_its_rows(site):
    site.ingest_rows([A], 100, partition="1")
    with delay_record(site, A, {}, replace=True) as replacement:
        disk_copy = shutil.copytree(site.fleet.get_disk(A), site.directory / "copy")
    replacement.result()
    site.ingest_rows([A], 3, partition="3")
    site.fleet.replace_disk(A, disk_copy)
    site.accept_disk(A)
    assert site.list_partitions() == {"late": (7, [A])}
