"""Keyed retries of a replacement that another holder's copy overtook between its manifest and its record."""

import pytest
from test_holder_ingests import A, B, ReplicatedSite
from test_restore_gaps import SingleRegionFleet

import coreset
from polling import wait_until

REPLACEMENT = {"partition": "3", "replace": True, "key": "replacement"}


@pytest.fixture
def site(fleet, tmp_path):
    site = ReplicatedSite(fleet, tmp_path)
    site.ingest_rows([A, B], 100, partition="1")
    return site


@pytest.mark.parametrize(("purge", "was_dropped"), [(False, False), (True, False), (True, True)])
def test_retry_fails_if_a_copy_has_kept_a_replaced_partition(site, purge, was_dropped):
    if was_dropped:
        site.ingest_rows([A], 20, partition="2")
        site.drop_partition(A, "2")
    site.ingest_rows([A], 20, partition="2", key="day-2")
    site.interrupt_ingest(A, 3, purge=purge, **REPLACEMENT)
    site.ingest_rows([B], 20, partition="2", key="day-2")
    for _ in range(2):
        with pytest.raises(coreset.ConflictError, match=r"partition=2 was not removed.*new --key"):
            site.ingest_rows([A], 3, purge=purge, **REPLACEMENT)
    site.ingest_rows([A, B], 3, purge=purge, **(REPLACEMENT | {"key": "new"}))
    assert site.list_partitions() == {"3": (3, [A, B])}
    wait_until(lambda: not site.has_stored_rows(B, 20))


@pytest.mark.parametrize("key", [None, "again"])
def test_retry_keeps_a_partition_that_was_removed_and_ingested_again(site, key):
    site.interrupt_ingest(A, 3, **REPLACEMENT)
    site.ingest_rows([A], 3, **REPLACEMENT)
    site.ingest_rows([B], 100, partition="1", key=key)
    assert site.ingest_rows([A], 3, **REPLACEMENT)["duplicate_version"] == 2
    assert site.list_partitions() == {"1": (100, [B]), "3": (3, [A])}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the retry takes partition 2 for a later ingest")
def test_retry_fails_if_a_copy_has_kept_a_partition_that_its_holder_never_had(tmp_path):
    with SingleRegionFleet(tmp_path) as fleet:
        site = ReplicatedSite(fleet, tmp_path)
        site.ingest_rows([A], 100, partition="1")
        site.ingest_rows([B], 20, partition="2", key="day-2")
        site.interrupt_ingest(A, 3, **REPLACEMENT)
        site.ingest_rows([fleet.C], 20, partition="2", key="day-2")
        with pytest.raises(coreset.ConflictError, match="partition=2 was not removed"):
            site.ingest_rows([A], 3, **REPLACEMENT)
