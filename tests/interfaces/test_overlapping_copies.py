"""A holder's copy of earlier rows that starts during another holder's command."""

import subprocess
from contextlib import ExitStack

import pyarrow as pa
import pytest
from fleet import make_rows
from test_holder_ingests import A, B, site  # noqa: F401 (a fixture)

import coreset
from harness.product import BINARY_DIRECTORY

# ruff: noqa: F811

# Both exceed a pipe's buffer.
OLD_ROW_COUNT, NEW_ROW_COUNT = 200_000, 150_000
END_OF_STREAM = b"\xff" * 4 + b"\x00" * 4


@pytest.fixture
def start_ingest(site):
    """Returns a function that starts an ingest, which has taken its order and waits for the end of its input."""

    def start_process(holder, row_count, *flags):
        table = pa.table(dict(zip("xyz", make_rows(row_count).T, strict=True)))
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as writer:
            writer.write_table(table)
        command = [BINARY_DIRECTORY / "coreset", "ingest", "--config", site.fleet.config_path, "--site", holder]
        command += [] if holder == A else ["--replica-of", A]
        process = stack.enter_context(subprocess.Popen([*command, *flags, "-"], stdin=subprocess.PIPE))
        process.stdin.write(sink.getvalue().to_pybytes().removesuffix(END_OF_STREAM))
        process.stdin.flush()
        return process

    with ExitStack() as stack:
        yield start_process


def finish_ingest(process):
    """Returns the exit status."""
    process.communicate(END_OF_STREAM, timeout=120)
    return process.returncode


def run_overlapping_ingests(site, start_ingest, old_flags, new_flags, is_interrupted):
    """Ends with an ingest of partition 3, which also records an interrupted copy."""
    assert finish_ingest(start_ingest(B, OLD_ROW_COUNT, *old_flags.split())) == 0
    ingest = start_ingest(B, NEW_ROW_COUNT, *new_flags.split())
    copy = start_ingest(A, OLD_ROW_COUNT, *old_flags.split(), *["--retry-seconds=0"] * is_interrupted)
    if is_interrupted:
        with site.fail_records():
            assert finish_ingest(copy) != 0
    assert finish_ingest(ingest) == 0
    if not is_interrupted:
        finish_ingest(copy)
    assert finish_ingest(start_ingest(A, 7, "--partition", "3")) == 0


def list_row_counts(site):
    return {name: row_count for name, (row_count, _) in site.list_partitions().items()}


@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize(
    ("old_flags", "new_flags", "expected"),
    [
        ("--partition 1", "--partition 1", {"1": NEW_ROW_COUNT}),
        ("--partition 1", "--partition 1 --purge", {"1": NEW_ROW_COUNT}),
        ("--partition 1 --key old", "--partition 1 --key new", {"1": NEW_ROW_COUNT}),
        ("--partition 1 --replace", "--partition 1 --replace", {"1": NEW_ROW_COUNT}),
        ("--partition 1 --replace", "--partition 2", {"1": OLD_ROW_COUNT, "2": NEW_ROW_COUNT}),
        ("--partition 1 --replace", "--partition 2 --replace", {"2": NEW_ROW_COUNT}),
        ("--replace", "--replace", {"+00000001": NEW_ROW_COUNT}),
    ],
)
def test_copy_does_not_undo_an_overlapping_ingest(site, start_ingest, old_flags, new_flags, expected, is_interrupted):
    run_overlapping_ingests(site, start_ingest, old_flags, new_flags, is_interrupted)
    assert list_row_counts(site) == expected | {"3": 7}


@pytest.mark.parametrize(
    "is_interrupted",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk shows the overlap")
        ),
    ],
)
@pytest.mark.parametrize(
    ("old_flags", "new_flags"), [("--partition 1", "--partition 1"), ("--partition 1 --replace", "--partition 2")]
)
def test_restore_keeps_the_ingest_that_a_copy_overlapped(site, start_ingest, old_flags, new_flags, is_interrupted):
    site.back_up_job_store()
    run_overlapping_ingests(site, start_ingest, old_flags, new_flags, is_interrupted)
    expected = list_row_counts(site)
    site.restore_job_store()
    for holder in (B, A):
        site.accept_disk(holder)
    assert list_row_counts(site) == expected


@pytest.mark.parametrize("new_flags", ["--partition 1", "--partition 2 --replace"])
def test_purge_covers_a_copy_that_was_recorded_during_it(site, start_ingest, new_flags):
    old_flags = ["--partition", "1", "--key", "old"]
    assert finish_ingest(start_ingest(A, OLD_ROW_COUNT, *old_flags)) == 0
    job_id = site.run_job()["job_id"]
    site.back_up_job_store()
    ingest = start_ingest(A, NEW_ROW_COUNT, *new_flags.split(), "--purge")
    assert finish_ingest(start_ingest(B, OLD_ROW_COUNT, *old_flags)) == 0
    assert finish_ingest(ingest) == 0
    assert list(list_row_counts(site).values()) == [NEW_ROW_COUNT]
    with pytest.raises(coreset.NotFoundError, match="purged"):
        site.fleet.finish_job(site.fleet.client.rerun_job(job_id))
    site.restore_job_store()
    for holder in (A, B):
        site.accept_disk(holder)
    assert list(list_row_counts(site).values()) == [NEW_ROW_COUNT]
