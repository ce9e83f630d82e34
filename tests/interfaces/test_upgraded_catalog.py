"""A catalog that lacks the keys and reservations of earlier commands, as after an upgrade from job store version 2."""

import sqlite3
from contextlib import closing

import pytest
from test_holder_ingests import ENTRY_TABLES, A, B, damage_catalog, site  # noqa: F401 (a fixture)
from test_overlapping_copies import list_row_counts, write_days
from test_returned_schema import edit_site_entry

import coreset

# ruff: noqa: F811

# The tag and length of CatalogSite.keys, and the tag of IngestKey.key_checksum.
KEY_PREFIX = bytes.fromhex("da011209")


def discard_only_key(value):
    """Gives an unknown field number to CatalogSite.keys, Partition.key_checksum and Removal.key_checksum."""
    checksum = value.split(KEY_PREFIX, 1)[1][:8]
    for tag in (b"\x51", b"\x29"):
        value = value.replace(tag + checksum, b"\x79" + checksum)
    return value.replace(KEY_PREFIX, bytes.fromhex("fa7f1209"))


def discard_reservations(fleet):
    with fleet.stop_nodes(), closing(sqlite3.connect(fleet.directory / "jobs.sqlite")) as database, database:
        database.execute("DELETE FROM catalog_reservations")


def repeat_migration_from_version_2(fleet):
    with fleet.stop_nodes(), closing(sqlite3.connect(fleet.directory / "jobs.sqlite")) as database:
        database.executescript(
            "DROP TABLE restore_state; DROP TABLE verified_holders; DROP TABLE catalog_reservations;"
            "UPDATE schema_version SET version = 2"
        )


@pytest.mark.parametrize("removing_holder", [A, B])
@pytest.mark.parametrize("is_replacement", [False, True])
def test_late_copy_with_the_key_of_an_unnamed_ingest_undoes_no_removal(site, is_replacement, removing_holder):
    site.ingest_rows([A, B], 100)
    site.ingest_rows([B], 20, key="old", replace=is_replacement)
    edit_site_entry(site.fleet, discard_only_key)
    if is_replacement:
        site.ingest_rows([removing_holder], 30, key="new", replace=True)
    else:
        site.drop_partition(removing_holder, "+00000002", purge=True)
    if removing_holder == A:
        site.accept_disk(B)
    with pytest.raises(coreset.ConflictError, match="ingested before"):
        site.ingest_rows([A], 20, key="old", replace=is_replacement)
    assert site.count_job_rows() == (30 if is_replacement else 100)


@pytest.mark.parametrize("is_damaged_twice", [False, True])
def test_repair_returns_no_rows_that_were_purged_before_the_upgrade(site, is_damaged_twice):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([B], 20, partition="2")
    # The history lacks the order of this ingest, as it lacks all orders from before the upgrade.
    site.ingest_rows([B], 20, partition="2", key="unchanged")
    stale_disk = site.copy_disk(B, "stale")
    site.drop_partition(B, "2", purge=True)
    discard_reservations(site.fleet)
    if is_damaged_twice:
        damage_catalog(site.fleet, ENTRY_TABLES)
    site.accept_disk(A)
    damage_catalog(site.fleet, ENTRY_TABLES)
    site.fleet.replace_disk(B, stale_disk)
    for holder in (A, B):
        site.accept_disk(holder)
    assert list_row_counts(site) == {"1": 100}


@pytest.mark.parametrize("partition", [None, "day-00002"])
def test_late_copy_with_a_key_undoes_no_removal_from_before_the_upgrade(site, partition):
    site.ingest_rows([A, B], 100)
    site.ingest_rows([B], 20, partition=partition, key="old")
    name = partition or "+00000002"
    site.drop_partition(B, name)
    # Also gives an unknown field number to the digest in CatalogSite.superseded.
    old_bytes, new_bytes = (name.encode() + tag for tag in (b"\x12", b"\x7a"))
    edit_site_entry(site.fleet, lambda value: discard_only_key(value).replace(old_bytes, new_bytes))
    repeat_migration_from_version_2(site.fleet)
    site.accept_disk(B)
    with pytest.raises(coreset.ConflictError, match="ingested before"):
        site.ingest_rows([A], 20, partition=partition, key="old")
    site.ingest_rows([A], 20, partition=partition)
    assert list_row_counts(site) == {"+00000001": 100, name: 20}


def test_late_copy_of_a_keyed_replacement_from_before_the_upgrade_drops_no_later_partition(site):
    site.ingest_rows([A], 100, partition="1", key="old", replace=True)
    # Gives an unknown field number to the digest of the replacement in CatalogSite.superseded.
    edit_site_entry(site.fleet, lambda value: value.replace(bytes.fromhex("5a1b1210"), bytes.fromhex("5a1b7a10")))
    site.ingest_rows([A], 20, partition="2")
    with pytest.raises(coreset.ConflictError, match="would only drop partition=2"):
        site.ingest_rows([B], 100, partition="1", key="old", replace=True)
    site.ingest_rows([B], 100, partition="1", key="old")
    assert site.list_partitions() == {"1": (100, [A, B]), "2": (20, [A])}


loss_equals_drop = pytest.mark.xfail(strict=True, raises=AssertionError, reason="version 2 stored this loss as a drop")


@pytest.mark.filterwarnings("ignore:.*dropped")
@pytest.mark.parametrize("is_upgraded", [False, pytest.param(True, marks=loss_equals_drop)])
def test_keyed_copy_has_a_day_whose_missing_file_was_accepted(site, is_upgraded):
    directory = write_days(site, {"1": 100, "2": 2000})
    site.ingest_rows([A], directory, key="old")
    max(site.fleet.get_disk(A).rglob("*.rows"), key=lambda path: path.stat().st_size).unlink()
    site.accept_disk(A)
    if is_upgraded:
        repeat_migration_from_version_2(site.fleet)
    site.ingest_rows([B], directory, key="old")
    assert list_row_counts(site) == {"1": 100, "2": 2000}
