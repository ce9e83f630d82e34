"""A retirement's purge that the restored backup lacks, and that one holder's disk has stored."""

import pytest
from test_accepted_holders import each_sequence, restore_and_accept
from test_holder_ingests import A, B, site
from test_overlapping_copies import list_row_counts

import coreset
from polling import wait_until

__all__ = ["site"]


def purge_without_replica(site):
    site.fleet.set_node_state(B, "cut")
    site.fleet.client.retire_site(A, purge=True)
    wait_until(lambda: not site.has_stored_rows(A, 100))


@each_sequence
@pytest.mark.parametrize("is_in_backup", [False, True])
def test_restored_purge_covers_rows_that_only_the_stale_holder_had(site, holders, is_in_backup):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([B], 20, partition="2")
    if is_in_backup:
        site.back_up_job_store()
    stale_disk = site.copy_disk(B, "stale")
    purge_without_replica(site)
    site.restore_job_store()
    site.fleet.replace_disk(B, stale_disk)
    restore_and_accept(site, holders)
    assert list_row_counts(site) == {}
    wait_until(lambda: not site.has_stored_rows(B, 20))


@each_sequence
@pytest.mark.parametrize("partition", ["1", None])
def test_restored_purge_spares_rows_that_were_ingested_again(site, holders, partition):
    site.ingest_rows([A, B], 100, partition=partition)
    site.back_up_job_store()
    purge_without_replica(site)
    site.accept_disk(A)
    site.ingest_rows([A], 100, partition=partition, key="again")
    # B still has its copy from before the purge.
    site.ingest_rows([B], 20, partition="2")
    expected = site.list_partitions()
    restore_and_accept(site, holders)
    assert site.list_partitions() == expected
    assert site.count_job_rows() == 120


def test_late_acceptance_of_a_purge_spares_the_ingests_after_the_restore(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([B], 20, partition="2")
    site.ingest_rows([B], 30, partition="3")
    site.back_up_job_store()
    stale_disk = site.copy_disk(B, "stale")
    purge_without_replica(site)
    site.restore_job_store()
    site.fleet.replace_disk(B, stale_disk)
    with pytest.raises(coreset.ConflictError, match="site-accept"):
        site.ingest_rows([B], 20, partition="2")
    site.fleet.client.confirm_restore()
    site.ingest_rows([B], 20, partition="2", key="new")
    site.ingest_rows([B], 40, partition="4")
    site.accept_disk(A)
    assert list_row_counts(site) == {"2": 20, "4": 40}
