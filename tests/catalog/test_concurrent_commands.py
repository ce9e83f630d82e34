"""A running command never undoes a command that started after it, and a refused one changes nothing."""

import fcntl
import os
import signal
import subprocess
from contextlib import contextmanager

import pytest
from replicated_site import CONFLICT_EXIT_CODE, A, B, each_holder, each_kill, each_removal

from harness.product import build_command

OVERLAPS = [
    ({"partition": "1"}, {"partition": "1"}, {"1": 20}),
    ({"partition": "1"}, {"partition": "1", "purge": True}, {"1": 20}),
    ({"partition": "1", "key": "old"}, {"partition": "1", "key": "new"}, {"1": 20}),
    ({"partition": "1", "replace": True}, {"partition": "1", "replace": True}, {"1": 20}),
    ({"partition": "1", "replace": True}, {"partition": "2"}, {"1": 100, "2": 20}),
    ({"partition": "1", "replace": True}, {"partition": "2", "replace": True}, {"2": 20}),
    ({"replace": True}, {"replace": True}, {"+00000001": 20}),
    ({}, {"partition": "1", "replace": True}, {"1": 20}),
    ({"key": "old"}, {"partition": "1", "replace": True, "purge": True}, {"1": 20}),
]


def assert_conflict(site, command, message="while this one ran"):
    expected = site.get_version(), site.list_row_counts()
    assert command.finish_command() == CONFLICT_EXIT_CODE, command.error_output
    assert message in command.error_output
    assert (site.get_version(), site.list_row_counts()) == expected


def assert_success(command):
    assert command.finish_command() == 0, command.error_output


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize(("old_options", "new_options", "expected"), OVERLAPS, ids=str)
def test_copy_does_not_undo_an_overlapping_ingest(site, old_options, new_options, expected, is_killed):
    site.ingest_rows([B], 100, **old_options)
    with site.pause_ingest(B, 20, **new_options) as ingest, site.pause_ingest(A, 100, **old_options) as copy:
        assert_success(ingest)
        if not is_killed:
            assert_conflict(site, copy, "superseded")
    site.ingest_rows([A, B], 7, partition="3")
    site.assert_contents(expected | {"3": 7})


@pytest.mark.parametrize(("old_options", "new_options", "expected"), OVERLAPS, ids=str)
def test_ingest_that_a_copy_overtakes_changes_nothing_and_can_be_repeated(site, old_options, new_options, expected):
    site.ingest_rows([B], 100, **old_options)
    report = site.run_job()
    with site.pause_ingest(B, 20, **new_options) as ingest:
        site.ingest_rows([A], 100, **old_options)
        assert_conflict(site, ingest)
    assert not site.has_stored_rows(B, 20)
    site.rerun_job(report)
    site.ingest_rows([B], 20, **new_options)
    site.assert_contents(expected)
    if new_options.get("purge"):
        site.wait_for_erasure(100)


def test_replacement_undoes_no_later_purge(site):
    site.ingest_rows([A], 100, partition="1")
    with site.pause_ingest(A, 20, partition="2", replace=True) as replacement:
        site.ingest_rows([B], {"1": 100, "2": 20})
        site.drop_partition(B, "2", purge=True)
        assert_conflict(site, replacement, "purge")
    site.assert_contents({"1": 100})
    site.wait_for_erasure(20)


@pytest.mark.parametrize("added_row_counts", [{}, {"3": 7}], ids=str)
def test_replacement_with_outdated_rows_drops_nothing_of_an_overlapping_ingest(site, added_row_counts):
    site.ingest_rows([A, B], {"1": 100, "2": 20})
    with (
        site.pause_ingest(A, 30, partition="2") as ingest,
        site.pause_ingest(B, {"2": 20} | added_row_counts, replace=True) as replacement,
    ):
        assert_success(ingest)
        assert_conflict(site, replacement, "nothing was changed")
    with site.expect_conflict("replaced or dropped"):
        site.ingest_rows([B], {"2": 20} | added_row_counts, replace=True)
    site.assert_contents({"1": 100, "2": 30})


def test_overtaken_ingest_of_several_partitions_adds_none_of_them(site):
    site.ingest_rows([A], 100, partition="1")
    with site.pause_ingest(B, {"2": 20, "3": 7}) as ingest:
        site.ingest_rows([A], 30, partition="2")
        assert_conflict(site, ingest)
    site.assert_contents({"1": 100, "2": 30})


@each_removal
@pytest.mark.parametrize("later_row_count", [20, 30], ids=["copy", "other rows"])
def test_overtaken_drop_changes_nothing_and_can_be_repeated(site, later_row_count, purge):
    site.ingest_rows([A, B], {"1": 100, "3": 7})
    site.ingest_rows([A], 20, partition="2")
    with site.pause_drop(A, "2", "3", purge=purge or None) as drop:
        site.ingest_rows([B], later_row_count, partition="2")
        assert_conflict(site, drop)
    site.assert_contents({"1": 100, "2": later_row_count, "3": 7})
    site.drop_partition(A, ["2", "3"], purge=purge)
    site.assert_contents({"1": 100})


def test_drop_undoes_no_later_ingest_of_the_same_rows(site):
    site.ingest_rows([A, B], 20, partition="1")
    with site.pause_drop(A, "1") as drop:
        site.drop_partition(B, "1")
        site.ingest_rows([B], 20, partition="1", key="new")
        assert_conflict(site, drop, "nothing was changed")
    site.assert_contents({"1": 20})


def test_drop_succeeds_if_it_undoes_no_later_command(site):
    site.ingest_rows([A, B], 100, partition="1")
    with site.pause_drop(A, "1", purge=True) as drop:
        site.ingest_rows([B], 20, partition="2")
        site.drop_partition(B, "1", purge=True)
        assert_success(drop)
    site.assert_contents({"2": 20})


@pytest.mark.parametrize("has_same_input", [False, True])
def test_concurrent_ingests_share_a_key_only_for_one_input(site, has_same_input):
    site.ingest_rows([A, B], 100, partition="1")
    with site.pause_ingest(A, 7, partition="2", key="night-1") as ingest:
        if has_same_input:
            site.ingest_rows([B], 7, partition="2", key="night-1")
            assert_success(ingest)
        else:
            site.ingest_rows([B], 20, partition="3", key="night-1")
            assert_conflict(site, ingest, "was used before")
    assert site.list_partitions() == {"1": (100, [A, B])} | ({"2": (7, [A, B])} if has_same_input else {"3": (20, [B])})


@each_kill
@each_holder
def test_retry_of_an_overtaken_copy_returns_no_purged_rows(site, holder, is_committed):
    site.ingest_rows([B], {"0": 5, "1": 100})
    site.kill_ingest(A, 100, is_committed, partition="1")
    site.ingest_rows([B], 20, partition="1")
    site.drop_partition(holder, "1", purge=True)
    with site.expect_conflict("purge"):
        site.ingest_rows([A], 100, partition="1")
    site.assert_contents({"0": 5})
    site.wait_for_erasure(100)


@pytest.mark.parametrize("holders", [[B], [B, A]], ids=["never repeated", "repeated"])
def test_rows_that_a_purge_kept_do_not_count_as_purged_after_a_killed_copy(site, holders):
    site.ingest_rows([B], {"1": 100, "2": 20})
    with site.pause_ingest(B, 40, partition="1") as ingest:
        site.kill_ingest(A, {"1": 100, "2": 20})
        assert_success(ingest)
    site.collect_garbage(A)
    site.ingest_rows(holders, {"1": 30, "2": 20}, replace=True, purge=True)
    assert site.ingest_rows([A], {"1": 30, "2": 20})["added_row_count"] == 0
    site.drop_partition(A, "2")
    with site.expect_conflict("pass a new --key$"):
        site.ingest_rows([A], {"1": 30, "2": 20})
    site.ingest_rows([A], {"1": 30, "2": 20}, key="again")
    site.assert_contents({"1": 30, "2": 20})


@contextmanager
def overtake_waiting_ingest(site, row_count, expected_exit_code, **options):
    """Starts an ingest at A that waits for the writer lock, and gets it after the commands of the block."""
    (directory,) = site.fleet.get_disk(A).glob("dataset-*")
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    command = build_command("ingest", site.write_rows(row_count), config=site.fleet.config_path, site=A, **options)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("waiting for another ingest" in line for line in process.stderr)
            process.send_signal(signal.SIGSTOP)  # Waiting commands poll, so either may get the lock first.
            os.waitpid(process.pid, os.WUNTRACED)
        finally:
            os.close(descriptor)
        try:
            yield
        finally:
            process.send_signal(signal.SIGCONT)
        error_output = process.communicate(timeout=120)[1]
    assert process.returncode == expected_exit_code, error_output


@each_holder
@each_removal
@pytest.mark.parametrize("partition", [None, "1"])
def test_waiting_ingest_undoes_no_later_drop(site, partition, purge, holder):
    site.ingest_rows([A, B], 100, partition="0")
    site.ingest_rows([B], 20, partition=partition)
    with overtake_waiting_ingest(site, 20, CONFLICT_EXIT_CODE, partition=partition):
        site.drop_partition(holder, partition or "+00000001", purge=purge)
    site.assert_contents({"0": 100})
    assert not site.has_stored_rows(A, 20)


@each_holder
@pytest.mark.parametrize(
    ("options", "is_later_replacement"),
    [({"partition": "1"}, False), ({"replace": True, "key": "new"}, False), ({"partition": "2"}, True)],
    ids=str,
)
def test_waiting_ingest_undoes_no_later_ingest(site, options, is_later_replacement, holder):
    site.ingest_rows([A, B], 100, partition="1")
    with overtake_waiting_ingest(site, 3, CONFLICT_EXIT_CODE, **options):
        site.ingest_rows([holder], 20, partition="1", replace=is_later_replacement)
    site.assert_contents({"1": 20})


def test_waiting_ingest_undoes_no_later_purge_of_a_retirement(site):
    site.ingest_rows([A], 20, partition="1")
    with overtake_waiting_ingest(site, 20, CONFLICT_EXIT_CODE, partition="1", key="new"):
        site.fleet.run_command("site-retire", site=A, purge=True)
        site.fleet.run_command("site-retire", site=A, undo=True)
    assert not site.has_stored_rows(A, 20)


@pytest.mark.parametrize(
    ("row_count", "options", "expected"),
    [(3, {"partition": "3"}, {"2": 20, "3": 3}), (20, {"partition": "2", "replace": True}, {"2": 20})],
    ids=str,
)
def test_waiting_ingest_succeeds_if_it_undoes_no_later_command(site, row_count, options, expected):
    site.ingest_rows([A, B], 100, partition="1")
    with overtake_waiting_ingest(site, row_count, 0, **options):
        site.ingest_rows([B, A], 20, partition="2")
        site.drop_partition(B, "1", purge=True)
    site.assert_contents(expected)


def test_waiting_ingest_replaces_the_rows_of_the_ingest_that_held_the_lock(site):
    command = build_command("ingest", site.write_rows(20), config=site.fleet.config_path, site=A, replace=True)
    with (
        site.pause_ingest(A, 100, replace=True) as earlier_ingest,
        subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process,
    ):
        assert any("waiting for another ingest" in line for line in process.stderr)
        assert_success(earlier_ingest)
        error_output = process.communicate(timeout=120)[1]
    assert process.returncode == 0, error_output
    site.assert_contents({"+00000001": 20})
