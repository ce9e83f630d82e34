"""Keyed retries of an interrupted append whose name another holder's append has taken."""

import pytest
from test_holder_ingests import A, B, ReplicatedSite
from test_restored_appends import restore_and_accept

import coreset


@pytest.fixture
def site(fleet, tmp_path):
    site = ReplicatedSite(fleet, tmp_path)
    site.ingest_rows([A, B], 100)
    site.back_up_job_store()
    site.interrupt_ingest(A, 20, key="first")
    site.ingest_rows([B], 3, key="second")
    return site


@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["site first", "replica first"])
def test_retry_adds_the_rows_once(site, holders):
    with pytest.raises(coreset.ConflictError, match=r"lacks the current partition=\+00000002"):
        site.ingest_rows([A], 20, key="first")
    site.ingest_rows([A], 3, key="second")
    site.ingest_rows(holders * 2, 20, key="first")
    assert site.list_partitions()["+00000003"] == (20, [A, B])
    assert site.count_job_rows() == 123
    restore_and_accept(site, holders)
    site.ingest_rows(holders, 20, key="first")
    assert site.count_job_rows() == 123


@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["site first", "replica first"])
def test_retry_adds_the_rows_after_a_restore(site, holders):
    restore_and_accept(site, holders)
    site.ingest_rows([A], 3, key="second")
    site.ingest_rows([A, B], 20, key="first")
    assert site.count_job_rows() == 123


@pytest.mark.parametrize("command", ["drop", "replace", "purge", "new key", "no key"])
def test_late_retry_is_refused(site, command):
    site.ingest_rows([A], 3, key="second")
    if command == "drop":
        site.ingest_rows([A], 20, key="first")
        site.drop_partition(A, "+00000003")
    elif command == "replace":
        site.ingest_rows([A, B], 7, replace=True)
    elif command == "purge":
        site.ingest_rows([B], 20, partition="1")
        site.drop_partition(B, "1", purge=True)
    else:
        site.ingest_rows([A, B], 20, key="new" if command == "new key" else None)
    expected_partitions = site.list_partitions()
    for holder in (A, B):
        with pytest.raises(coreset.ConflictError, match="replaced or dropped"):
            site.ingest_rows([holder], 20, key="first")
    assert site.list_partitions() == expected_partitions
