"""`site-accept` at the holders of a site that was retired, or whose entry in the catalog was damaged."""

import pytest
from test_holder_ingests import A, B, damage_catalog, site  # noqa: F401 (a fixture)

# ruff: noqa: F811

each_sequence = pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["replica_last", "replica_first"])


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
    damage_catalog(site.fleet, ["catalog_sites"])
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
    damage_catalog(site.fleet, ["catalog_sites"])
    site.back_up_job_store()
    site.accept_disk(A)
    for name, row_count in (("added", 20), ("replaced", 40), ("repeated", 8)):
        site.ingest_rows([A], row_count, partition=name)
    site.drop_partition(A, "dropped")
    restore_and_accept(site, [A])
    assert site.count_job_rows() == 168


def purge_without_replica_and_damage_entry(site):
    site.ingest_rows([A, B], 20, partition="2")
    stale_disk = site.copy_disk(B, "stale")
    site.drop_partition(A, "2", purge=True)
    damage_catalog(site.fleet, ["catalog_sites"])
    site.fleet.replace_disk(B, stale_disk)


@each_sequence
def test_repair_of_a_site_without_partitions_returns_no_purged_rows(site, holders):
    purge_without_replica_and_damage_entry(site)
    accept_holders(site, holders)
    assert site.list_partitions() == {}


@pytest.mark.parametrize(
    "has_other_partition",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="the history equals that of a retirement"))],
)
def test_repair_at_only_a_stale_holder_returns_no_purged_rows(site, has_other_partition):
    if has_other_partition:
        site.ingest_rows([A, B], 100, partition="1")
    purge_without_replica_and_damage_entry(site)
    site.accept_disk(B)
    assert "2" not in site.list_partitions()


@each_sequence
def test_restore_of_a_damaged_entry_keeps_dropped_rows_that_another_holder_ingested_again(site, holders):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([A], 20, partition="2")
    site.drop_partition(A, "2")
    damage_catalog(site.fleet, ["catalog_sites"])
    site.back_up_job_store()
    accept_holders(site, [A, B])
    site.ingest_rows([B], 20, partition="2")
    restore_and_accept(site, holders)
    assert site.count_job_rows() == 120
