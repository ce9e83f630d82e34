"""Ingests, retries and acceptances at the two holders of one site, whose disks differ from the catalog."""

import os
import shutil
import sqlite3
from contextlib import closing, contextmanager, suppress

import numpy as np
import pytest
from fleet import Fleet, make_rows

import coreset
from harness.product import CommandError
from polling import wait_until

A, B, C = Fleet.SITES


class ReplicatedSite:
    """Site A, with a replica on node B. A row count identifies a partition's contents."""

    def __init__(self, fleet, directory):
        self.fleet = fleet
        self.directory = directory

    def get_options(self, holder):
        return {"site": holder} | ({} if holder == A else {"replica_of": A})

    def ingest_rows(self, holders, source, **options):
        source = make_rows(source) if isinstance(source, int) else source
        for holder in holders:
            report = self.fleet.ingest_rows(source=source, **self.get_options(holder), **options)
        return report

    def drop_partition(self, holder, name, **options):
        return coreset.drop_partitions(name, config_path=self.fleet.config_path, **self.get_options(holder), **options)

    def accept_disk(self, holder):
        return self.fleet.run_json("site-accept", **self.get_options(holder))

    def list_partitions(self):
        """Returns each name's row count and holders."""
        site = next(site for site in self.fleet.client.list_partitions() if site["site"] == A)
        return {partition["name"]: (partition["row_count"], partition["holders"]) for partition in site["partitions"]}

    def run_job(self):
        return self.fleet.run_job(allow_empty_sites=True)

    def count_job_rows(self):
        return self.run_job()["point_count"]

    def has_stored_rows(self, holder, row_count):
        pattern = make_rows(row_count)[0].tobytes()
        try:
            return any(pattern in path.read_bytes() for path in self.fleet.get_disk(holder).rglob("*.rows"))
        except FileNotFoundError:  # The node is collecting.
            return self.has_stored_rows(holder, row_count)

    def back_up_job_store(self):
        self.fleet.back_up_job_store(self.directory / "backup.sqlite")

    def restore_job_store(self):
        self.fleet.restore_job_store(self.directory / "backup.sqlite")

    def copy_disk(self, holder, name):
        with self.fleet.stop_nodes():
            return shutil.copytree(self.fleet.get_disk(holder), self.directory / name)

    @contextmanager
    def fail_records(self):
        """A command in the block commits its manifest, and ends without a record."""
        with closing(sqlite3.connect(self.fleet.directory / "jobs.sqlite", timeout=60)) as database:
            database.execute(
                "CREATE TRIGGER fault BEFORE UPDATE ON catalog_sites BEGIN SELECT RAISE(ABORT, 'fault'); END"
            )
            yield
            database.execute("DROP TRIGGER fault")

    def interrupt_ingest(self, holder, row_count, **options):
        path = self.directory / "interrupted.npy"
        np.save(path, make_rows(row_count))
        self.interrupt_command(holder, "ingest", path, **options)

    def interrupt_command(self, holder, *arguments, **options):
        with self.fail_records(), pytest.raises(CommandError, match="is stored but may not be recorded"):
            self.fleet.run_command(*arguments, retry_seconds=0, **self.get_options(holder), **options)


@pytest.fixture
def site(fleet, tmp_path):
    return ReplicatedSite(fleet, tmp_path)


def write_day(directory, day, row_count):
    (directory / f"dt={day}").mkdir(parents=True, exist_ok=True)
    np.save(directory / f"dt={day}/rows.npy", make_rows(row_count))
    return directory


def test_append_at_a_holder_that_is_behind_replaces_no_append(site):
    site.ingest_rows([A, B], 100)
    site.ingest_rows([A], 20)
    with pytest.raises(coreset.ConflictError, match=r"lacks the current partition=\+00000002"):
        site.ingest_rows([B], 3)
    site.ingest_rows([B], 20)
    site.ingest_rows([B], 3)
    assert site.count_job_rows() == 123


def test_appends_can_be_copied_in_any_sequence(site):
    for row_count in (100, 20, 3):
        site.ingest_rows([A], row_count)
    expected_digest = site.run_job()["digest"]
    for row_count in (3, 100, 20, 3):
        site.ingest_rows([B], row_count)
    site.fleet.set_node_state(A, "cut")
    assert site.run_job()["digest"] == expected_digest


def test_interrupted_append_whose_name_was_taken_replaces_no_append(site):
    site.ingest_rows([A, B], 100)
    site.interrupt_ingest(A, 20)
    site.ingest_rows([B, A], 3)
    site.ingest_rows([A], 20)
    assert site.count_job_rows() == 123


@pytest.mark.parametrize("purge", [False, True])
def test_repeated_replacement_with_a_key_keeps_what_another_holder_added(site, purge):
    options = {"partition": "1", "replace": True, "key": "load", "purge": purge}
    site.ingest_rows([A], 100, **options)
    site.ingest_rows([B], 100, partition="1")
    site.ingest_rows([B], 20, partition="2")
    assert site.ingest_rows([A], 100, **options)["duplicate_version"] == 1
    assert site.count_job_rows() == 120


def test_append_of_rows_that_another_holder_replaced_is_not_a_duplicate(site):
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([B], 20, partition="1")
    with pytest.raises(coreset.ConflictError, match="lacks the current partition=1"):
        site.ingest_rows([A], 100)
    site.ingest_rows([A], 20, partition="1")
    site.ingest_rows([A], 100)
    assert site.count_job_rows() == 120


@pytest.mark.parametrize("other_holder", [A, B])
@pytest.mark.parametrize("options", [{"partition": "1"}, {"replace": True}, {"partition": "1", "key": "first"}])
def test_late_retry_undoes_no_replacement(site, other_holder, options):
    site.ingest_rows([A], 100, **options)
    site.ingest_rows([other_holder], 20, **(options | {"key": None}))
    for holder in (A, B):
        with pytest.raises(coreset.ConflictError, match=r"new (--)?key"):
            site.ingest_rows([holder], 100, **options)
    assert site.count_job_rows() == 20
    site.ingest_rows([A], 100, **(options | {"key": "revert"}))
    assert site.count_job_rows() == 100


def test_late_retry_of_a_replacement_drops_no_later_partition(site):
    site.ingest_rows([A], 100, partition="1", replace=True)
    site.ingest_rows([A], 20, partition="2")
    with pytest.raises(coreset.ConflictError, match="partition=2 was stored since"):
        site.ingest_rows([A], 100, partition="1", replace=True)
    assert site.count_job_rows() == 120


def test_unchanged_directory_is_not_acknowledged_after_another_holder_replaced_it(site, tmp_path):
    table = write_day(tmp_path / "table", 1, 100)
    site.ingest_rows([A], table)
    site.ingest_rows([B], 20, partition="1")
    with pytest.raises(coreset.ConflictError, match="since been replaced"):
        site.ingest_rows([A], table)
    site.ingest_rows([A], table, key="revert")
    assert site.count_job_rows() == 100


def test_holder_without_the_rows_does_not_replace_them_by_accident(site, tmp_path):
    site.ingest_rows([A], write_day(tmp_path / "table", 1, 100))
    with pytest.raises(coreset.ConflictError, match="another directory"):
        site.ingest_rows([B], write_day(tmp_path / "other", 1, 20))
    for options in ({"partition": "1"}, {"replace": True}):
        with pytest.raises(coreset.InvalidArgumentError, match=r"allow.empty"):
            site.ingest_rows([B], 0, **options)
    assert site.count_job_rows() == 100


@pytest.mark.parametrize("purging_holder", [A, B])
def test_interrupted_ingest_and_its_retry_bring_no_purged_rows_back(site, purging_holder):
    site.ingest_rows([A, B], 100, partition="1")
    site.interrupt_ingest(A, 20, partition="2")
    site.ingest_rows([B], 20, partition="2")
    site.drop_partition(purging_holder, "2", purge=True)
    with pytest.raises(coreset.ConflictError, match="purged"):
        site.ingest_rows([A], 20, partition="2")
    assert site.count_job_rows() == 100
    assert not site.has_stored_rows(A, 20)


def test_interrupted_ingest_that_is_recorded_late_undoes_no_replacement(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.interrupt_ingest(A, 20, partition="1")
    site.ingest_rows([B], 3, partition="1")
    site.ingest_rows([A, B], 40, partition="2")
    assert site.count_job_rows() == 43


def test_interrupted_drop_that_is_recorded_late_spares_a_partition_that_was_ingested_again(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.interrupt_command(B, "drop-partition", "1")
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([B, A], 20, partition="2")
    assert site.count_job_rows() == 120


def test_interrupted_ingest_after_an_accepted_loss_blocks_no_other(site):
    site.ingest_rows([A], 100, partition="1")
    site.fleet.replace_disk(A)
    site.accept_disk(A)
    site.interrupt_ingest(A, 20, partition="2")
    site.ingest_rows([A], 3, partition="3")
    assert site.count_job_rows() == 23


@pytest.mark.parametrize("holders", [(A, B), (B, A)])
def test_holders_rebuild_a_restored_catalog_in_either_sequence(site, holders):
    for name, row_count in (("kept", 10), ("replaced", 11), ("dropped", 12), ("returned", 13)):
        site.ingest_rows([A, B], row_count, partition=name)
    site.ingest_rows([A], 14, partition="dropped-elsewhere")
    site.back_up_job_store()
    for name, row_count in (("added", 20), ("replaced", 21), ("purged", 22)):
        site.ingest_rows([A, B], row_count, partition=name)
    for node in (A, B):
        site.fleet.set_node_state(node, "cut")  # Neither daemon follows a drop.
    site.drop_partition(A, "returned")
    site.ingest_rows([B], 13, partition="returned")
    site.drop_partition(B, "dropped-elsewhere")
    site.ingest_rows([B], 31, partition="replaced")
    site.drop_partition(B, "dropped")
    site.drop_partition(B, "purged", purge=True)
    expected = site.list_partitions()
    assert {name: entry[0] for name, entry in expected.items()} == {
        "kept": 10,
        "replaced": 31,
        "returned": 13,
        "added": 20,
    }

    site.restore_job_store()
    for holder in holders:
        site.accept_disk(holder)
    site.fleet.client.confirm_restore()
    assert site.list_partitions() == expected
    assert site.count_job_rows() == 74
    wait_until(lambda: not site.has_stored_rows(A, 22))


@pytest.mark.parametrize("command", ["site-accept", "site-collect"])
def test_restored_purge_spares_the_rows_that_were_ingested_again(site, command):
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([A], 20, partition="2")
    site.drop_partition(A, "2", purge=True)
    site.back_up_job_store()
    site.ingest_rows([A], 20, partition="2")
    site.restore_job_store()
    site.fleet.client.confirm_restore()
    site.fleet.run_command(command, site=A)
    assert site.count_job_rows() == 120


def test_restored_retirement_spares_the_rows_of_a_site_that_has_returned(site):
    site.ingest_rows([A], 100, partition="1")
    site.fleet.set_node_state(A, "cut")
    site.fleet.run_command("site-retire", site=A)
    site.back_up_job_store()
    site.accept_disk(A)
    site.restore_job_store()
    site.fleet.client.confirm_restore()
    with pytest.raises(CommandError, match=r"retired|another process"):
        site.fleet.run_command("site-collect", site=A)
    site.accept_disk(A)
    assert site.count_job_rows() == 100


def test_appends_on_both_sides_of_a_restore_do_not_replace_each_other(site):
    site.ingest_rows([A, B], 100)
    site.back_up_job_store()
    site.ingest_rows([A], 20)
    site.restore_job_store()
    site.fleet.client.confirm_restore()
    site.ingest_rows([B], 3)
    with pytest.raises(CommandError, match=r"appended other rows as partition=\+00000002"):
        site.accept_disk(A)
    assert site.has_stored_rows(A, 20)


@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["site first", "replica first"])
def test_append_that_reused_a_name_is_accepted_before_or_after_the_holder_that_dropped_it(site, holders):
    site.ingest_rows([A], 100)
    site.back_up_job_store()
    site.drop_partition(A, "+00000001")
    site.ingest_rows([B], 20)
    site.restore_job_store()
    for holder in holders:
        site.accept_disk(holder)
    site.fleet.client.confirm_restore()
    assert site.count_job_rows() == 20


def test_acceptance_keeps_a_partition_whose_registered_file_is_away(site, tmp_path):
    table = write_day(tmp_path / "table", 1, 100)
    site.back_up_job_store()
    site.ingest_rows([A], table, register=True)
    site.restore_job_store()
    unmounted = table.rename(tmp_path / "unmounted")
    site.accept_disk(A)
    unmounted.rename(table)
    site.fleet.client.confirm_restore()
    assert site.count_job_rows() == 100


def test_old_disk_of_a_replica_undoes_no_drop(site):
    site.ingest_rows([A, B], 100, partition="1")
    old_disk = site.copy_disk(B, "old")
    site.drop_partition(A, "1")
    site.ingest_rows([B], 20, partition="2")
    site.fleet.replace_disk(B, old_disk)
    site.accept_disk(B)
    assert site.list_partitions() == {}


def test_holder_that_left_the_configuration_does_not_count_in_an_acceptance(site):
    site.ingest_rows([A], 100, partition="1")
    old_disk = site.copy_disk(A, "old")
    site.ingest_rows([A, B], 20, partition="1")
    with site.fleet.stop_nodes(next_sites=(A, C)):
        shutil.rmtree(site.fleet.get_disk(A))
        shutil.copytree(old_disk, site.fleet.get_disk(A))
    site.accept_disk(A)
    assert site.count_job_rows() == 100


def test_lost_replacements_can_be_repeated_after_an_acceptance(site):
    site.ingest_rows([A], 100, partition="1")
    old_disk = site.copy_disk(A, "old")
    for row_count in (20, 3):
        site.ingest_rows([A], row_count, partition="1", replace=True)
    site.fleet.replace_disk(A, old_disk)
    site.accept_disk(A)
    for row_count in (20, 3):
        site.ingest_rows([A], row_count, partition="1", replace=True)
    assert site.count_job_rows() == 3


def test_job_whose_rows_are_in_the_backup_reruns_after_a_second_restore_of_the_site(site):
    site.ingest_rows([A], 100, partition="1")
    first_disk = site.copy_disk(A, "first")
    site.ingest_rows([A], 20, partition="2")
    site.fleet.replace_disk(A, first_disk)
    site.accept_disk(A)
    site.ingest_rows([A], 20, partition="2")
    report = site.run_job()
    site.drop_partition(A, "2")
    second_disk = site.copy_disk(A, "second")
    site.ingest_rows([A], 3, partition="3")
    site.fleet.replace_disk(A, second_disk)
    site.accept_disk(A)
    assert site.fleet.finish_job(site.fleet.client.rerun_job(report["job_id"]))["digest"] == report["digest"]


def test_newer_disk_returns_the_partitions_whose_loss_was_accepted(site):
    site.ingest_rows([A, B], 100, partition="1")
    old_disk = site.copy_disk(A, "old")
    site.ingest_rows([A], 20, partition="2")
    for disk in (old_disk, site.copy_disk(A, "new")):
        site.fleet.replace_disk(A, disk)
        site.accept_disk(A)
    assert site.count_job_rows() == 120


def test_retirement_purges_a_site_whose_last_ingest_was_interrupted(site):
    site.ingest_rows([A], 100, partition="1")
    site.interrupt_ingest(A, 20, partition="2")
    site.fleet.client.retire_site(A, purge=True)
    wait_until(lambda: not site.has_stored_rows(A, 100) and not site.has_stored_rows(A, 20))


def test_purge_of_a_lost_partition_lists_the_jobs_that_hold_its_rows(site):
    site.ingest_rows([A], 100, partition="1")
    old_disk = site.copy_disk(A, "old")
    site.ingest_rows([A], 20, partition="2")
    job_id = site.run_job()["job_id"]
    site.fleet.replace_disk(A, old_disk)
    site.accept_disk(A)
    assert site.drop_partition(A, "2", purge=True)["affected_job_ids"] == [job_id]


def test_purge_at_a_holder_that_never_had_a_dropped_partition_erases_it(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([A], 20, partition="2")
    job_id = site.run_job()["job_id"]
    site.drop_partition(A, "2")
    assert site.drop_partition(B, "2", purge=True)["affected_job_ids"] == [job_id]
    wait_until(lambda: not site.has_stored_rows(A, 20))


def test_ingest_against_an_older_job_store_keeps_the_rows_of_the_jobs_that_it_lacks(site, tmp_path):
    site.back_up_job_store()
    site.ingest_rows([A], 100, partition="1")
    report = site.run_job()
    site.ingest_rows([A], 20, partition="1")
    site.fleet.back_up_job_store(tmp_path / "newest.sqlite")
    site.restore_job_store()
    site.ingest_rows([A], 3, partition="2")
    site.fleet.restore_job_store(tmp_path / "newest.sqlite")
    site.accept_disk(A)
    site.fleet.client.confirm_restore()
    assert site.fleet.finish_job(site.fleet.client.rerun_job(report["job_id"]))["digest"] == report["digest"]


def test_fifo_in_place_of_a_registered_file_is_refused_at_once(site, tmp_path):
    np.save(path := tmp_path / "rows.npy", make_rows(100))
    site.ingest_rows([A], path, register=True)
    path.unlink()
    os.mkfifo(path)
    with pytest.raises(coreset.DataLossError, match="it is not a regular file"):
        site.run_job()


@pytest.mark.parametrize("key", [None, "load"])
def test_interrupted_append_that_is_repeated_under_another_name_adds_its_rows_once(site, key):
    site.ingest_rows([A, B], 100)
    site.ingest_rows([A, B], 3)
    site.interrupt_ingest(B, 20, key=key)
    site.fleet.set_node_state(B, "cut")
    site.drop_partition(A, "+00000002")
    site.ingest_rows([A], 20, key=key)
    site.ingest_rows([B], 20, key=key)
    assert site.list_partitions() == {"+00000001": (100, [A, B]), "+00000002": (20, [A, B])}
    assert site.count_job_rows() == 120


def test_replica_takes_commands_after_the_sites_own_node_was_removed(site):
    site.ingest_rows([A, B], 100, partition="1")
    with site.fleet.stop_nodes(next_sites=(B, C)):
        pass
    site.ingest_rows([B], 20, partition="2")
    site.drop_partition(B, "1", purge=True)
    site.accept_disk(B)
    assert site.count_job_rows() == 20
    with pytest.raises(coreset.NotFoundError, match="site=east/z is not in"):
        site.fleet.ingest_rows(B, make_rows(3), replica_of="east/z")


@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["site first", "replica first"])
@pytest.mark.parametrize("is_replacement", [False, True])
def test_reused_append_name_is_accepted_after_a_restore_and_a_rollback_have_lost_its_removal(
    site, holders, is_replacement
):
    site.ingest_rows([A], 100)
    site.back_up_job_store()
    disk_copy = site.copy_disk(A, "copy")
    if not is_replacement:
        site.drop_partition(A, "+00000001")
    site.ingest_rows([A], 20, replace=is_replacement)
    site.ingest_rows([B], 20)
    site.fleet.replace_disk(A, disk_copy)
    site.restore_job_store()
    for holder in holders:
        site.accept_disk(holder)
    site.fleet.client.confirm_restore()
    assert site.count_job_rows() == 20


@pytest.mark.xfail(strict=True, raises=CommandError, reason="two acknowledged appends have one name")
def test_append_that_reused_a_lost_name_is_accepted_after_the_lost_rows_return(site):
    site.ingest_rows([A], 100)
    site.back_up_job_store()
    disk_copy = site.copy_disk(A, "copy")
    site.fleet.replace_disk(A)
    site.accept_disk(A)
    site.ingest_rows([B], 20)
    site.fleet.replace_disk(A, disk_copy)
    site.restore_job_store()
    for holder in (A, B):
        site.accept_disk(holder)
    assert (20, [B]) in site.list_partitions().values()


@pytest.mark.parametrize("damaged_copy", ["older", "newer"])
def test_rerun_reads_the_intact_copy_of_a_dropped_partition(site, tmp_path, damaged_copy):
    np.save(path := tmp_path / "rows.npy", make_rows(100))
    site.ingest_rows([A], path, partition="1", register=damaged_copy == "newer")
    job_id = site.run_job()["job_id"]
    site.ingest_rows([A], path, partition="1", register=damaged_copy == "older")
    site.drop_partition(A, "1")
    (row_file,) = site.fleet.get_disk(A).rglob("*.rows")
    os.truncate(row_file, 4096)
    shutil.copy(path, tmp_path / "restored.npy").rename(path)
    assert site.fleet.finish_job(site.fleet.client.rerun_job(job_id))["rerun"]["is_identical"]


ENTRY_TABLES = ["catalog_sites", "catalog_site_copies"]


def damage_catalog(fleet, tables):
    with fleet.stop_nodes(), closing(sqlite3.connect(fleet.directory / "jobs.sqlite")) as store, store:
        for table in tables:
            store.execute(f"UPDATE {table} SET value = substr(value, 2) WHERE site = ?", [A])


@pytest.mark.parametrize("tables", [ENTRY_TABLES, ["catalog_partitions"], [*ENTRY_TABLES, "catalog_partitions"]])
def test_damaged_catalog_rows_affect_only_their_site_until_it_is_accepted(fleet, tables):
    fleet.ingest_everywhere(100, partition="day1")
    expected = fleet.run_job()
    damage_catalog(fleet, tables)
    fleet.expect_refusal(f"{A} has a damaged entry.*site-accept", allow_empty_sites=True)
    fleet.ingest_rows(B, make_rows(5), partition="day2")
    assert fleet.run_job(excluded_sites=[A])["point_count"] == 205

    fleet.run_command("site-accept", site=A)
    assert fleet.run_job(last_partition="day1")["point_count"] == 300
    assert fleet.finish_job(fleet.client.rerun_job(expected["job_id"]))["rerun"]["is_identical"]
    assert expected["job_id"] in fleet.ingest_rows(A, make_rows(7), partition="day1", purge=True)["affected_job_ids"]


def test_stale_holder_does_not_roll_back_a_site_whose_catalog_entry_was_damaged(site):
    for name, row_count in (("1", 100), ("2", 40)):
        site.ingest_rows([A, B], row_count, partition=name)
    site.fleet.set_node_state(B, "cut")
    site.ingest_rows([A], 20, partition="1")
    site.drop_partition(A, "2")
    damage_catalog(site.fleet, ENTRY_TABLES)
    site.accept_disk(B)
    with pytest.raises(coreset.ConflictError, match="damaged entry"):
        site.ingest_rows([A], 3, partition="3")
    site.accept_disk(A)
    assert site.count_job_rows() == 20


@pytest.mark.xfail(strict=True, reason="without a key, the retry of a completed ingest equals a new ingest of the rows")
def test_retry_of_a_completed_ingest_brings_no_purged_rows_back(site):
    site.ingest_rows([A], 100, partition="1")
    site.drop_partition(A, "1", purge=True)
    with suppress(coreset.ConflictError):
        site.ingest_rows([A], 100, partition="1")
    assert site.list_partitions() == {}


@pytest.mark.xfail(strict=True, reason="a drop has no key, so its retry equals a new drop")
def test_late_retry_of_a_drop_spares_a_later_ingest(site):
    site.ingest_rows([A], 100, partition="1")
    site.drop_partition(A, "1")
    site.ingest_rows([A], 20, partition="1")
    with suppress(coreset.ConflictError):
        site.drop_partition(A, "1")
    assert site.list_partitions() == {"1": (20, [A])}


@pytest.mark.parametrize("key", [None, "night-2"])
def test_lost_append_that_was_repeated_under_another_name_counts_once_if_its_disk_returns(site, key):
    site.ingest_rows([A, B], 100)
    site.ingest_rows([A], 20, key=key)
    disk_copy = site.copy_disk(A, "copy")
    site.fleet.replace_disk(A)
    site.accept_disk(A)
    site.ingest_rows([B], 3)
    site.ingest_rows([B], 20, key=key)
    site.fleet.replace_disk(A, disk_copy)
    with pytest.raises(CommandError, match=r"appended other rows.*accepted loss.*only if"):
        site.accept_disk(A)
    assert sorted(row_count for row_count, _ in site.list_partitions().values()) == [3, 20, 100]
