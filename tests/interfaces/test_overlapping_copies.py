"""A holder's copy of earlier rows that starts during another holder's command."""

import shutil
import subprocess
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pyarrow as pa
import pytest
from fleet import make_rows
from pausing_proxy import run_pausing_proxy
from test_holder_ingests import A, B, site, write_day  # noqa: F401 (a fixture)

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


@pytest.mark.parametrize("is_interrupted", [False, True])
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


@pytest.mark.parametrize("old_flags", ["", "--key old"])
@pytest.mark.parametrize("new_flags", ["--replace", "--replace --purge"])
def test_copy_of_an_append_does_not_undo_an_overlapping_replacement(site, start_ingest, old_flags, new_flags):
    run_overlapping_ingests(site, start_ingest, old_flags, f"--partition 1 {new_flags}", is_interrupted=False)
    assert list_row_counts(site) == {"1": NEW_ROW_COUNT, "3": 7}


def test_replacement_that_a_copy_overtook_undoes_no_later_purge(site, start_ingest):
    site.ingest_rows([A], 100, partition="1")
    replacement = start_ingest(A, NEW_ROW_COUNT, "--partition", "2", "--replace")
    site.ingest_rows([B], 100, partition="1")
    site.ingest_rows([B], NEW_ROW_COUNT, partition="2")
    site.drop_partition(B, "2", purge=True)
    assert finish_ingest(replacement) != 0
    assert list_row_counts(site) == {"1": 100}


def write_days(site, row_counts):
    shutil.rmtree(directory := site.directory / "input", ignore_errors=True)
    for day, row_count in row_counts.items():
        write_day(directory, day, row_count)
    return directory


def test_replacement_with_a_new_key_keeps_a_partition_that_an_earlier_one_drops(site, start_ingest):
    site.ingest_rows([A, B], write_days(site, {"1": 100}), key="old")
    earlier_ingest = start_ingest(A, NEW_ROW_COUNT, "--partition", "2", "--replace")
    directory = write_days(site, {"1": 100, "3": 7})
    site.interrupt_command(B, "ingest", directory, "--replace", key="new")
    assert finish_ingest(earlier_ingest) == 0
    site.ingest_rows([B], directory, replace=True, key="new")
    assert list_row_counts(site) == {"1": 100, "3": 7}


def overlap_outdated_replacement(site, start_ingest, added_row_counts):
    """A replaces partition 2 between the manifest and the record of B's replacement, which has the old contents."""
    site.ingest_rows([A, B], write_days(site, {"1": 100, "2": 20}))
    earlier_ingest = start_ingest(A, NEW_ROW_COUNT, "--partition", "2")
    directory = write_days(site, {"2": 20} | added_row_counts)
    site.interrupt_command(B, "ingest", directory, "--replace")
    assert finish_ingest(earlier_ingest) == 0
    with pytest.raises(coreset.ConflictError):
        site.ingest_rows([B], directory, replace=True)


def test_replacement_with_outdated_rows_drops_nothing_of_an_overlapping_ingest(site, start_ingest):
    overlap_outdated_replacement(site, start_ingest, {})
    assert list_row_counts(site) == {"1": 100, "2": NEW_ROW_COUNT}


def test_replacement_that_is_overtaken_before_its_record_succeeds_or_changes_nothing(site, start_ingest):
    overlap_outdated_replacement(site, start_ingest, {"3": 7})
    assert "3" not in list_row_counts(site)


def delay_record(site, holder, row_counts, **options):
    """Delays an ingest that also adds partition `late`."""
    return delay_command_record(
        site, holder, coreset.ingest_rows, write_days(site, row_counts | {"late": 7}), **options
    )


@contextmanager
def delay_command_record(site, holder, command, argument, **options):
    """Yields the future of `command`, between its manifest and its record."""
    disk = site.fleet.get_disk(holder)
    old_paths = set(disk.rglob("manifest-*"))
    is_paused, is_resumed = threading.Event(), threading.Event()

    def wait_after_manifest():
        if set(disk.rglob("manifest-*")) - old_paths:
            is_paused.set()
            is_resumed.wait()

    config = site.fleet.config_path.read_text()
    address = tomllib.loads(config)["coordinators"][0]["address"]
    with run_pausing_proxy(address, wait_after_manifest) as proxy_address, ThreadPoolExecutor(1) as executor:
        config_path = site.fleet.config_path.with_name("proxy.toml")
        config_path.write_text(config.replace(f'"{address}"', f'"{proxy_address}"'))
        options |= site.get_options(holder)
        future = executor.submit(command, argument, config_path=config_path, **options)
        try:
            assert is_paused.wait(120)
            yield future
        finally:
            is_resumed.set()


def assert_row_counts_survive_restore(site, expected):
    assert list_row_counts(site) == expected
    for holders in ((A, B), (B, A)):
        site.restore_job_store()
        for holder in holders:
            site.accept_disk(holder)
        assert list_row_counts(site) == expected


@pytest.mark.parametrize("purge", [False, True])
def test_replacement_that_a_copy_overtakes_before_its_record_changes_nothing_and_can_be_repeated(site, purge):
    site.ingest_rows([A, B], write_days(site, {"1": 100, "2": 20}))
    site.back_up_job_store()
    options = {"replace": True, "key": "night-3", "purge": purge}
    with delay_record(site, A, {}, **options) as replacement:
        site.ingest_rows([B], 20, partition="2")
    with pytest.raises(coreset.ConflictError, match="partition=2 was not removed"):
        replacement.result()
    assert site.list_partitions() == {"1": (100, [A, B]), "2": (20, [A, B])}
    assert site.has_stored_rows(A, 100)
    assert not site.has_stored_rows(A, 7)
    site.ingest_rows([A], write_days(site, {"late": 7}), **options)
    assert site.count_job_rows() == 7
    assert_row_counts_survive_restore(site, {"late": 7})


@pytest.mark.parametrize("holders", [[A], [A, B]], ids=["copied", "kept"])
def test_drop_that_a_copy_overtakes_before_its_record_changes_nothing_and_can_be_repeated(site, holders):
    site.ingest_rows([A, B], write_days(site, {"1": 100, "3": 7}))
    site.ingest_rows(holders, 20, partition="2")
    site.back_up_job_store()
    with delay_command_record(site, A, coreset.drop_partitions, ["2", "3"]) as drop:
        site.ingest_rows([B], 20, partition="2")
    with pytest.raises(coreset.ConflictError, match="partition=2 was not removed"):
        drop.result()
    assert site.list_partitions() == {"1": (100, [A, B]), "2": (20, [A, B]), "3": (7, [A, B])}
    site.drop_partition(A, ["2", "3"])
    assert site.count_job_rows() == 100
    assert_row_counts_survive_restore(site, {"1": 100})


@pytest.mark.parametrize("holders", [[A], [A, B]], ids=["first version", "later version"])
def test_ingest_that_a_later_one_overtakes_before_its_record_changes_nothing(site, holders):
    site.ingest_rows(holders, write_days(site, {"1": 100}))
    site.back_up_job_store()
    with delay_record(site, B, {"2": 20}) as ingest:
        site.ingest_rows([A], 30, partition="2")
    with pytest.raises(coreset.ConflictError, match="changed partition=2"):
        ingest.result()
    assert_row_counts_survive_restore(site, {"1": 100, "2": 30})


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("holders", [[A], [A, B]], ids=["copied", "kept"])
def test_copy_that_an_earlier_ingest_overrules_before_its_record_changes_nothing(site, start_ingest, holders, replace):
    site.ingest_rows(holders, write_days(site, {"1": 100}))
    site.back_up_job_store()
    earlier_ingest = start_ingest(A, NEW_ROW_COUNT, "--partition", "1")
    with delay_record(site, B, {"1": 100}, replace=replace) as copy:
        assert finish_ingest(earlier_ingest) == 0
    with pytest.raises(coreset.ConflictError, match="changed partition=1"):
        copy.result()
    assert_row_counts_survive_restore(site, {"1": NEW_ROW_COUNT})


def test_replacement_is_refused_if_a_copy_and_a_new_partition_were_recorded_during_it(site, start_ingest, capfd):
    site.ingest_rows([A], 100, partition="1")
    replacement = start_ingest(A, NEW_ROW_COUNT, "--partition", "2", "--replace")
    site.ingest_rows([B], write_days(site, {"1": 100, "3": 7}))
    assert finish_ingest(replacement) != 0
    assert "changed partition=1 during this ingest" in capfd.readouterr().err
    assert site.list_partitions() == {"1": (100, [A, B]), "3": (7, [B])}


@pytest.mark.parametrize(
    "holders",
    [
        (B, A),
        pytest.param(
            (A, B), marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk shows the overlap")
        ),
    ],
)
def test_restore_before_the_rollback_of_an_interrupted_copy_keeps_the_ingest(site, start_ingest, holders):
    site.ingest_rows([B], 100, partition="1")
    site.back_up_job_store()
    ingest = start_ingest(B, NEW_ROW_COUNT, "--partition", "1")
    site.interrupt_ingest(A, 100, partition="1")
    disk_copy = shutil.copytree(site.fleet.get_disk(A), site.directory / "copy")
    assert finish_ingest(ingest) == 0
    site.restore_job_store()
    site.fleet.replace_disk(A, disk_copy)  # As if the node had been down since the interruption.
    for holder in holders:
        site.accept_disk(holder)
    assert list_row_counts(site) == {"1": NEW_ROW_COUNT}
