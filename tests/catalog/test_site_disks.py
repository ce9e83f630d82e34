"""An older, empty, damaged or full disk of a site changes no partition of the catalog."""

import os
import shutil
import subprocess

import pytest
from replicated_site import CONFLICT_EXIT_CODE, A, B, each_kill, each_removal

import coreset
from polling import wait_until


@pytest.mark.parametrize("disk", ["older", "empty"])
@pytest.mark.parametrize("remedy", ["ingest", "drop", "newest disk", "replica"])
def test_jobs_wait_for_the_partition_that_a_disk_has_lost(site, disk, remedy):
    site.ingest_rows([A], 100, partition="1")
    older_disk = site.copy_disk(A)
    site.ingest_rows([A], 20, partition="2")
    report = site.run_job()
    newest_disk = site.copy_disk(A)
    site.fleet.replace_disk(A, older_disk if disk == "older" else None)
    wait_until(lambda: site.list_partitions() == {"1": (100, [A] if disk == "older" else []), "2": (20, [])})
    site.fleet.expect_refusal(A, allow_empty_sites=True)
    if remedy == "drop":
        site.drop_partition(A, "2")
        site.ingest_rows([A], 100, partition="1")
        site.assert_contents({"1": 100})
        return
    if remedy == "newest disk":
        site.fleet.replace_disk(A, newest_disk)
    else:
        assert site.ingest_rows([B if remedy == "replica" else A], {"1": 100, "2": 20})["added_row_count"] == 0
    site.assert_contents({"1": 100, "2": 20})
    site.rerun_job(report)


def test_older_disk_undoes_no_drop_or_replacement(site):
    site.ingest_rows([A, B], {"1": 100, "2": 20})
    older_disk = site.copy_disk(B)
    site.drop_partition(A, "1")
    site.ingest_rows([A, B], 3, partition="2")
    site.fleet.replace_disk(B, older_disk)
    site.accept_disk(B)
    assert site.list_partitions() == {"2": (3, [A])}
    assert not any(site.has_stored_rows(B, row_count) for row_count in (100, 20))


def test_replica_serves_the_replaced_rows_of_a_job_after_the_loss_of_the_sites_disk(site):
    site.ingest_rows([A, B], 100, partition="1")
    report = site.run_job()
    site.ingest_rows([A], 20, partition="2", replace=True)
    site.fleet.replace_disk(A)
    site.rerun_job(report)


@pytest.mark.parametrize("command", ["site-retire", "site-collect"])
def test_done_job_is_reclustered_after_the_loss_of_a_site(site, command):
    site.ingest_rows([A], 100)
    job_id = site.run_job()["job_id"]
    site.fleet.replace_disk(A)
    site.fleet.run_command(command, site=A)
    assert site.fleet.finish_job(site.fleet.client.recluster_job(job_id, 1))["point_count"] == 100


@pytest.mark.parametrize("key", [None, "load"])
@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, {"1": 100, "+00000001": 20}),
        ({"partition": "1"}, {"1": 20}),
        ({"partition": "2", "replace": True}, {"2": 20}),
    ],
    ids=["append", "partition", "replacement"],
)
def test_lost_ingest_can_be_repeated(site, options, expected, key):
    site.ingest_rows([A], 100, partition="1")
    backup = site.copy_disk(A)
    site.ingest_rows([A], 20, key=key, **options)
    site.fleet.replace_disk(A, backup)
    site.ingest_rows([A], 20, key=key, **options)
    site.assert_contents(expected)


@pytest.mark.parametrize("key", [None, "window"])
def test_replacement_that_only_removed_a_partition_holds_and_can_be_repeated(site, key):
    site.ingest_rows([A], {"1": 100, "2": 20}, replace=True)
    backup = site.copy_disk(A)
    site.ingest_rows([A], {"2": 20}, replace=True, key=key)
    site.fleet.replace_disk(A, backup)
    site.assert_contents({"2": 20})
    site.ingest_rows([A], {"2": 20}, replace=True, key=key)
    assert site.list_partitions() == {"2": (20, [A])}
    site.ingest_rows([A], 3, partition="3")
    with site.expect_conflict("superseded"):
        site.ingest_rows([A], {"2": 20}, replace=True)


def test_replay_of_a_lost_keyed_ingest_and_its_drop_ends_as_they_did(site):
    site.ingest_rows([A], 100, partition="1")
    backup = site.copy_disk(A)
    site.ingest_rows([A], 20, partition="2", key="day-2")
    site.drop_partition(A, "2")
    site.fleet.replace_disk(A, backup)
    site.assert_contents({"1": 100})
    with site.expect_conflict("has succeeded before and is superseded"):
        site.ingest_rows([A], 20, partition="2", key="day-2")
    site.drop_partition(A, "2")
    site.assert_contents({"1": 100})


@each_removal
def test_late_retry_of_a_replacement_erases_no_later_partition_after_a_disk_from_before_a_drop_returns(site, purge):
    options = {"replace": True, "purge": purge}
    site.ingest_rows([A], {"1": 100, "2": 20}, **options)
    backup = site.copy_disk(A)
    site.drop_partition(A, "1")
    site.fleet.replace_disk(A, backup)
    site.accept_disk(A)
    site.ingest_rows([A], 3, partition="3")
    with site.expect_conflict("superseded"):
        site.ingest_rows([A], {"1": 100, "2": 20}, **options)
    site.assert_contents({"2": 20, "3": 3})


@pytest.mark.parametrize("key", [None, "load"])
def test_lost_appends_keep_their_names_in_any_sequence_of_their_repetition(site, key):
    site.ingest_rows([A, B], 100)
    backup = site.copy_disk(A)
    site.ingest_rows([A], 20, key=key)
    site.ingest_rows([A], 3)
    expected_digest = site.run_job()["digest"]
    newest_disk = site.copy_disk(A)
    site.fleet.replace_disk(A, backup)
    site.ingest_rows([B], 3)
    site.ingest_rows([B], 20, key=key)
    assert site.run_job()["digest"] == expected_digest
    site.fleet.replace_disk(A, newest_disk)
    wait_until(lambda: all(holders == [A, B] for _, holders in site.list_partitions().values()))
    site.assert_contents({"+00000001": 100, "+00000002": 20, "+00000003": 3})


def test_purge_of_a_repeated_lost_append_spares_the_dropped_rows_that_a_job_pins(site):
    site.ingest_rows([A], 100)
    backup = site.copy_disk(A)
    site.ingest_rows([A], 20, key="lost")
    site.fleet.replace_disk(A, backup)
    site.drop_partition(A, "+00000002")
    assert site.ingest_rows([A], 3)["added_partitions"] == ["+00000003"]
    report = site.run_job()
    site.drop_partition(A, "+00000003")
    assert site.ingest_rows([A], 20, key="again")["added_partitions"] == ["+00000004"]
    assert site.drop_partition(A, "+00000004", purge=True)["affected_job_ids"] == []
    assert (site.has_stored_rows(A, 20), site.has_stored_rows(A, 3)) == (False, True)
    site.rerun_job(report)


@pytest.mark.parametrize("is_job_store_restored", [False, True])
def test_returning_disk_with_a_lost_append_replaces_no_later_append(site, is_job_store_restored):
    site.ingest_rows([A], 100)
    site.back_up_job_store()
    lost_disk = site.copy_disk(A)
    site.fleet.replace_disk(A)
    with site.expect_conflict(r"lacks the current partition=\+00000001"):
        site.ingest_rows([B], 20)
    site.drop_partition(B, "+00000001")
    site.ingest_rows([B], 20)
    site.fleet.replace_disk(A, lost_disk)
    if is_job_store_restored:
        site.restore_job_store()
    for holder in (A, B):
        site.accept_disk(holder)
    assert site.list_partitions() == {"+00000002": (20, [B])}
    site.assert_contents({"+00000002": 20})


@each_removal
@pytest.mark.parametrize("event", [None, "replacement", "restore", "damage"])
def test_disk_backup_from_during_a_refused_replacement_does_not_apply_it(site, event, purge):
    expected = {"1": 100, "2": 20}
    site.ingest_rows([A], expected)
    site.back_up_job_store()
    with site.pause_ingest(A, {"late": 7}, replace=True, purge=purge or None) as replacement:
        backup = site.copy_disk(A)
        site.ingest_rows([B], 20, partition="2")
        assert replacement.finish_command() == CONFLICT_EXIT_CODE
    if event == "replacement":
        expected |= {"3": 3}
        site.ingest_rows([A], expected, replace=True)
    elif event == "restore":
        site.restore_job_store()
    elif event == "damage":
        site.damage_job_store()
    site.fleet.replace_disk(A, backup)
    site.accept_disk(A)
    assert not site.has_stored_rows(A, 7)
    assert site.list_row_counts() == expected
    if event == "replacement":
        site.ingest_rows([A], 3, partition="3")
    site.assert_contents(expected)


def test_disk_backup_from_before_the_commit_of_a_replacement_keeps_its_rows(site):
    site.ingest_rows([A], 100, partition="1")
    with site.pause_ingest(A, 7, partition="2", replace=True) as replacement:
        backup = site.copy_disk(A)
        assert replacement.finish_command() == 0
    site.fleet.replace_disk(A, backup)
    site.assert_contents({"2": 7})


@pytest.mark.parametrize("damaged_copy", ["older", "newer"])
def test_rerun_reads_the_intact_copy_of_a_dropped_partition(site, tmp_path, damaged_copy):
    path = site.write_rows(100)
    site.ingest_rows([A], path, partition="1", register=damaged_copy == "newer")
    report = site.run_job()
    site.ingest_rows([A], path, partition="1", register=damaged_copy == "older")
    site.drop_partition(A, "1")
    (row_file,) = site.fleet.get_disk(A).rglob("*.rows")
    os.truncate(row_file, 4096)
    shutil.copy(path, tmp_path / "restored.npy").rename(path)
    site.rerun_job(report)


def test_fifo_in_place_of_a_registered_file_is_refused_at_once(site):
    site.ingest_rows([A], path := site.write_rows(100), register=True)
    path.unlink()
    os.mkfifo(path)
    with pytest.raises(coreset.DataLossError, match="it is not a regular file"):
        site.run_job()


@pytest.fixture
def volume(site):
    """Mounts a small tmpfs whose subdirectory `store` is the disk of A."""
    store = site.fleet.get_disk(A)
    path = site.directory / "volume"
    path.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", path], capture_output=True).returncode:
        pytest.skip("mounting a small tmpfs needs CAP_SYS_ADMIN")
    try:
        with site.fleet.stop_nodes():
            shutil.rmtree(store)
            (path / "store").mkdir()
            store.symlink_to(path / "store")
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def fill_volume(volume):
    with (volume / "filler").open("ab") as filler:
        filler.write(bytes(shutil.disk_usage(volume).free))


@each_kill
@each_removal
def test_retry_of_a_killed_drop_succeeds_on_a_full_disk(site, volume, purge, is_committed):
    site.ingest_rows([A], {"1": 1000, "2": 200, "3": 300})
    site.fleet.set_node_state(A, "cut")  # The daemon frees no space.
    fill_volume(volume)
    site.kill_drop(A, "2", is_committed, purge=purge or None)
    fill_volume(volume)
    site.drop_partition(A, "2", purge=purge)
    assert site.list_row_counts() == {"1": 1000, "3": 300}
    assert not site.has_stored_rows(A, 200)


@pytest.mark.parametrize("command", ["site-accept", "site-collect", "purge"])
def test_full_disk_that_was_restored_without_indexes_follows_a_purge(site, volume, command):
    site.ingest_rows([A, B], {"1": 1000, "3": 30})
    store, backup = volume / "store", site.directory / "backup"
    with site.pause_ingest(A, 20, partition="2"):
        shutil.copytree(store, backup, ignore=shutil.ignore_patterns("*.index"))
    site.ingest_rows([B], 40, partition="2")
    site.drop_partition(B, "2", purge=True)
    with site.fleet.stop_nodes():
        shutil.rmtree(store)
        shutil.copytree(backup, store)
        assert site.has_stored_rows(A, 20)
        fill_volume(volume)
    if command == "purge":
        site.drop_partition(A, "3", purge=True)
        assert not site.has_stored_rows(A, 30)
    else:
        site.fleet.run_command(command, site=A)
    assert not site.has_stored_rows(A, 20)
