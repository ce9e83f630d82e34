"""Commands that wait for their holder's writer lock while other commands are recorded."""

import fcntl
import os
import signal
import subprocess
from contextlib import contextmanager

import numpy as np
import pytest
from fleet import make_rows
from test_holder_ingests import A, B, site  # noqa: F401 (a fixture)
from test_overlapping_copies import OLD_ROW_COUNT, finish_ingest, list_row_counts, start_ingest  # noqa: F401

from harness.product import BINARY_DIRECTORY

# ruff: noqa: F811


def start_waiting_command(site, arguments, row_count=None):
    """Returns the process of a command at holder A once it waits for the lock. `row_count` selects an input file."""
    command = [BINARY_DIRECTORY / "coreset", *arguments.split(), "--config", site.fleet.config_path, "--site", A]
    if row_count is not None:
        np.save(path := site.directory / "waiting.npy", make_rows(row_count))
        command.append(path)
    process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    assert any("waiting for another ingest" in line for line in process.stderr)
    return process


@contextmanager
def hold_writer_lock(site):
    (directory,) = {path.parent for path in site.fleet.get_disk(A).rglob("*.rows")}
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def assert_conflict(process):
    assert "started later or overtook this one" in process.communicate(timeout=120)[1]
    assert process.returncode != 0


def assert_success(process):
    error_output = process.communicate(timeout=120)[1]
    assert process.returncode == 0, error_output


@pytest.mark.parametrize("is_purge", [False, True])
@pytest.mark.parametrize("holders", [[B], [A, B]], ids=["copy", "retry"])
@pytest.mark.parametrize("partition", [None, "1"])
def test_waiting_ingest_undoes_no_later_drop(site, partition, holders, is_purge):
    site.ingest_rows([A, B], 100, partition="0")
    site.ingest_rows(holders, 20, partition=partition)
    site.ingest_rows([B, A], 3)
    with hold_writer_lock(site):
        process = start_waiting_command(site, "ingest --partition 1" if partition else "ingest", 20)
        site.drop_partition(B, partition or "+00000001", purge=is_purge)
    assert_conflict(process)
    assert site.count_job_rows() == 103
    assert not site.has_stored_rows(A, 20)
    site.ingest_rows([A], 20, partition=partition)
    assert site.count_job_rows() == 123


@pytest.mark.parametrize(
    ("arguments", "row_count", "is_replacement"),
    [
        ("drop-partition 1", None, False),
        ("drop-partition --purge 1", None, False),
        ("ingest --partition 1", 3, False),
        ("ingest --partition 2 --replace", 3, False),
        ("ingest --partition 2", 3, True),
    ],
)
def test_waiting_command_undoes_no_later_ingest(site, arguments, row_count, is_replacement):
    site.ingest_rows([A, B], 100, partition="1")
    with hold_writer_lock(site):
        process = start_waiting_command(site, arguments, row_count)
        site.ingest_rows([B], 20, partition="1", replace=is_replacement)
    assert_conflict(process)
    assert list_row_counts(site) == {"1": 20}


@pytest.mark.parametrize(
    ("arguments", "row_count", "expected"),
    [
        ("ingest --partition 3", 3, {"2": 20, "3": 3}),
        ("ingest --partition 2 --replace", 20, {"2": 20}),
        ("drop-partition --purge 1", None, {"2": 20}),
    ],
)
def test_waiting_command_succeeds_if_it_undoes_no_later_command(site, arguments, row_count, expected):
    site.ingest_rows([A, B], 100, partition="1")
    with hold_writer_lock(site):
        process = start_waiting_command(site, arguments, row_count)
        site.ingest_rows([B], 20, partition="2")
        site.drop_partition(B, "1", purge=True)
    assert_success(process)
    assert list_row_counts(site) == expected


def test_waiting_ingest_replaces_the_rows_of_the_ingest_that_held_the_lock(site, start_ingest):
    earlier_ingest = start_ingest(A, OLD_ROW_COUNT, "--replace")
    process = start_waiting_command(site, "ingest --replace", 20)
    assert finish_ingest(earlier_ingest) == 0
    assert_success(process)
    assert list_row_counts(site) == {"+00000001": 20}


@pytest.mark.parametrize("is_replaced", [False, True])
def test_waiting_drop_undoes_no_later_ingest_of_earlier_contents(site, is_replaced):
    site.ingest_rows([A, B], 20, partition="1")
    if is_replaced:
        site.ingest_rows([B], 30, partition="1")
    with hold_writer_lock(site):
        process = start_waiting_command(site, "drop-partition 1")
        if not is_replaced:
            site.drop_partition(B, "1")
        site.ingest_rows([B], 20, partition="1", key="new")
    assert_conflict(process)
    assert list_row_counts(site) == {"1": 20}


def test_waiting_drop_undoes_no_later_ingest_of_rows_that_were_dropped_twice(site):
    site.ingest_rows([A], 20, partition="1")
    site.drop_partition(A, "1")
    site.ingest_rows([A, B], 20, partition="1")
    with hold_writer_lock(site):
        process = start_waiting_command(site, "drop-partition 1")
        site.drop_partition(B, "1")
        site.ingest_rows([B], 20, partition="1")
    assert_conflict(process)
    assert list_row_counts(site) == {"1": 20}


@pytest.mark.parametrize("options", [{}, {"key": "old"}, {"replace": True, "purge": True}])
def test_waiting_drop_removes_a_later_copy(site, options):
    site.ingest_rows([A], 20, partition="1", **options)
    with hold_writer_lock(site):
        process = start_waiting_command(site, "drop-partition 1")
        site.ingest_rows([B], 20, partition="1", **options)
    assert_success(process)
    assert list_row_counts(site) == {}


@contextmanager
def overtake_command(site, arguments, row_count=None):
    """Yields a command that started before those of the block, and gets the lock after them."""
    with hold_writer_lock(site):
        process = start_waiting_command(site, arguments, row_count)
        process.send_signal(signal.SIGSTOP)  # Waiting commands poll, so either may get the lock first.
        os.waitpid(process.pid, os.WUNTRACED)
    try:
        yield process
    finally:
        process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("is_purge", [False, True])
def test_waiting_ingest_undoes_no_later_purge_at_its_own_holder(site, is_purge):
    site.ingest_rows([A], 100, partition="0")
    site.ingest_rows([A], 20, partition="1")
    with overtake_command(site, "ingest --partition 1", 20) as process:
        site.drop_partition(A, "1", purge=is_purge)
    assert_conflict(process)
    assert list_row_counts(site) == {"0": 100}


def test_waiting_ingest_undoes_no_later_purge_of_a_retirement(site):
    site.ingest_rows([A], 20, partition="1")
    with overtake_command(site, "ingest --partition 1", 20) as process:
        site.fleet.run_command("site-retire", site=A, purge=True)
        site.accept_disk(A)
    assert_conflict(process)
    assert not site.has_stored_rows(A, 20)
    site.ingest_rows([A], 3, partition="2")
    with overtake_command(site, "ingest --partition 1", 20) as process:
        site.ingest_rows([A], 7, partition="3")
    assert_success(process)
    assert list_row_counts(site) == {"1": 20, "2": 3, "3": 7}


@pytest.mark.parametrize(
    ("arguments", "row_count"), [("drop-partition 1", None), ("ingest --partition 1", 3), ("ingest --replace", 3)]
)
def test_waiting_command_undoes_no_later_ingest_at_its_own_holder(site, arguments, row_count):
    site.ingest_rows([A], 100, partition="1")
    with overtake_command(site, arguments, row_count) as process:
        site.ingest_rows([A], 20, partition="1")
    assert_conflict(process)
    assert list_row_counts(site) == {"1": 20}
