"""Purges reach a holder whose disk lacks its recorded version."""

import time

import pytest
from fleet import make_rows
from test_holder_ingests import A, B, site
from test_overlapping_copies import list_row_counts

from harness.product import CommandError
from polling import wait_until

__all__ = ["site"]


def restore_older_disk(site):
    """Leaves B with the partitions 1 and 2 and their labels, and without the recorded partition 3."""
    site.ingest_rows([B], 100, partition="1")
    site.ingest_rows([B], 20, partition="2")
    site.fleet.finish_job(site.fleet.client.assign_labels(site.run_job()["job_id"]))
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([A], 20, partition="2")
    older_disk = site.copy_disk(B, "older")
    site.ingest_rows([A, B], 3, partition="3")
    site.fleet.replace_disk(B, older_disk)
    assert has_labels(site)


def has_labels(site):
    return any(site.fleet.get_disk(B).glob("replica-*/labels/*.labels"))


def test_retirement_purges_an_older_disk(site):
    restore_older_disk(site)
    site.fleet.client.retire_site(A, purge=True)
    wait_until(lambda: not (site.has_stored_rows(B, 100) or site.has_stored_rows(B, 20) or has_labels(site)))
    site.accept_disk(B)
    assert list_row_counts(site) == {}


def test_purge_at_another_holder_reaches_an_older_disk(site):
    restore_older_disk(site)
    site.drop_partition(A, "2", purge=True)
    wait_until(lambda: not (site.has_stored_rows(B, 20) or has_labels(site)))
    assert site.has_stored_rows(B, 100)
    # The catalog and the manifest of B still list it as a holder of the job's partitions.
    site.ingest_rows([A], 20, partition="2")
    site.drop_partition(A, "3")
    assert site.count_job_rows() == 120
    site.accept_disk(B)
    assert site.list_partitions() == {"1": (100, [A, B]), "2": (20, [A])}


def test_older_replica_blocks_no_purge_of_another_site_on_its_node(site):
    restore_older_disk(site)
    site.fleet.ingest_rows(B, make_rows(7))
    site.drop_partition(A, "2", purge=True)
    site.fleet.client.retire_site(B, purge=True)
    wait_until(lambda: not site.has_stored_rows(B, 7))


def test_restored_purge_spares_the_later_rows_of_a_new_disk(site):
    site.ingest_rows([A], 100, partition="1")
    site.drop_partition(A, "1", purge=True)
    site.back_up_job_store()
    site.fleet.replace_disk(A)
    site.accept_disk(A)
    site.ingest_rows([A], 100, partition="1")
    site.restore_job_store()
    site.fleet.set_node_state(A, "cut")
    site.fleet.client.confirm_restore()
    with pytest.raises(CommandError, match="lacks recorded version"):
        site.fleet.run_command("site-collect", site=A)
    site.accept_disk(A)
    site.fleet.set_node_state(A, "up")
    assert site.count_job_rows() == 100


def test_purge_of_another_partition_spares_the_later_rows_of_a_new_disk(site):
    site.ingest_rows([A, B], 7, partition="other")
    site.ingest_rows([A], 100, partition="1")
    site.drop_partition(A, "1", purge=True)
    site.back_up_job_store()
    site.fleet.replace_disk(A)
    site.accept_disk(A)
    site.ingest_rows([A], 100, partition="1", key="again")
    site.drop_partition(B, "other", purge=True)
    site.restore_job_store()
    site.fleet.set_node_state(A, "cut")
    site.accept_disk(B)
    site.fleet.client.confirm_restore()
    # The daemon does the same once it is reachable.
    with pytest.raises(CommandError, match="lacks recorded version"):
        site.fleet.run_command("site-collect", site=A)
    site.accept_disk(A)
    assert list_row_counts(site) == {"1": 100}


def test_purge_of_a_converted_append_reaches_an_older_disk(site):
    site.ingest_rows([A, B], 100)
    older_disk = site.copy_disk(B, "older")
    site.ingest_rows([A, B], 100, partition="1", replace=True)
    site.fleet.replace_disk(B, older_disk)
    assert site.has_stored_rows(B, 100)
    site.drop_partition(A, "1", purge=True)
    wait_until(lambda: not site.has_stored_rows(B, 100))


keeps_unlisted_rows = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only listed contents are erased")


@pytest.mark.parametrize(
    ("command", "is_accepted"),
    [("retire", True), ("retire", False), ("drop", True), pytest.param("drop", False, marks=keeps_unlisted_rows)],
)
def test_purge_reaches_an_interrupted_ingest_on_an_older_disk(site, command, is_accepted):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([A], 30, partition="2")
    initial_disk = site.copy_disk(B, "initial")
    site.interrupt_ingest(B, 20, partition="2")
    older_disk = site.copy_disk(B, "older")
    site.fleet.replace_disk(B, initial_disk)
    site.ingest_rows([A, B], 3, partition="3")
    site.fleet.replace_disk(B, older_disk)
    if command == "retire":
        site.fleet.client.retire_site(A, purge=True)
    else:
        site.drop_partition(A, "2", purge=True)
    with pytest.raises(CommandError, match="recorded version"):
        site.fleet.run_command("site-collect", site=B)
    if is_accepted:
        site.accept_disk(B)
    assert not site.has_stored_rows(B, 20)
    assert site.has_stored_rows(B, 100) == (command != "retire")


@pytest.mark.parametrize("event", [None, "drop", "loss", "retirement", "empty_return"])
def test_older_disk_keeps_an_interrupted_ingest_that_a_purge_spared(site, event):
    site.ingest_rows([A], 100, partition="1")
    site.interrupt_ingest(A, 20, partition="1")
    older_disk = site.copy_disk(A, "older")
    site.ingest_rows([A], 20, partition="1", purge=True)
    if event == "drop":
        site.drop_partition(A, "1")
    if event in ("retirement", "empty_return"):
        site.fleet.client.retire_site(A)
    if event in ("loss", "empty_return"):
        site.fleet.replace_disk(A)
        site.accept_disk(A)
        site.ingest_rows([A], 3, partition="3")
    site.fleet.replace_disk(A, older_disk)
    with pytest.raises(CommandError, match="recorded version"):
        site.fleet.run_command("site-collect", site=A)
    assert site.has_stored_rows(A, 20)


def test_restored_manifest_lists_no_partition_whose_files_a_purge_removed(site):
    site.ingest_rows([A, B], 20, partition="2")
    site.ingest_rows([B], 3, partition="3")
    site.fleet.set_node_state(B, "cut")
    manifest_path = max(site.fleet.get_disk(B).rglob("*manifest*"))
    saved_path = manifest_path.rename(site.directory / "saved")
    site.drop_partition(A, "2", purge=True)
    with pytest.raises(CommandError, match="recorded version"):
        site.fleet.run_command("site-collect", site=B)
    site.ingest_rows([A], 20, partition="2")
    saved_path.rename(manifest_path)
    site.fleet.set_node_state(B, "up")
    site.fleet.run_command("site-collect", site=B)
    assert site.list_partitions() == {"2": (20, [A]), "3": (3, [B])}
    site.ingest_rows([B], 20, partition="2")
    assert site.count_job_rows() == 23


is_not_notified = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site's only holder is not notified")


@pytest.mark.parametrize("should_collect", [True, pytest.param(False, marks=is_not_notified)])
def test_purge_reaches_the_older_disk_of_the_only_holder(site, should_collect):
    site.ingest_rows([A], 20, partition="2")
    older_disk = site.copy_disk(A, "older")
    site.drop_partition(A, "2", purge=True)
    site.fleet.replace_disk(A, older_disk)
    if should_collect:
        with pytest.raises(CommandError, match="lacks recorded version"):
            site.fleet.run_command("site-collect", site=A)
    else:
        time.sleep(5)  # The coordinator checks its notifications every second.
    assert not site.has_stored_rows(A, 20)
