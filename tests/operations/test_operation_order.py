"""The catalog's log orders operations among themselves, and against cancellations, restores and local commands."""

import fcntl
import signal
import subprocess
from contextlib import suppress

import pyarrow.parquet as pq
import pytest
from fleet import Fleet, make_rows, write_table
from site_operations import list_site_states, run_site_process

import coreset
from harness.product import build_command
from polling import wait_until

A, B, C = Fleet.SITES
DAY_1, DAY_2, DAY_3 = "2030-01-01", "2030-01-02", "2030-01-03"


def start_ingest_without_b(fleet, day, rows, **options):
    """Returns the operation and the fields of its SiteOperation, once it only waits for site B."""
    fleet.set_node_state(B, "cut")
    pattern = fleet.write_day(day, rows)
    operation = fleet.client.ingest_files(pattern, id_column="shopper", **options)
    wait_until(lambda: list_site_states(fleet.client, operation)[::2] == ["done", "done"])
    parameters = f'dataset: "default" paths: "{pattern}" id_column: "shopper" replace: {options.get("replace", False)}'
    return operation, f"base_index: 1000000 parameters {{ {parameters} }}"


def ingest_day(fleet, day, rows):
    return fleet.finish_operation(fleet.client.ingest_files(fleet.write_day(day, rows), id_column="shopper"))


def test_site_cannot_commit_after_the_cancellation(fleet, rows):
    ingest_day(fleet, 1, rows)
    operation, fields = start_ingest_without_b(fleet, 2, rows, replace=True)
    cancelled = fleet.client.cancel_operation(operation["operation_id"])
    assert "no longer waits for site=" in run_site_process(fleet, B, operation, fields)
    assert fleet.list_partition_names() == [[DAY_2], [DAY_1], [DAY_2]]
    assert (cancelled["added_row_count"], cancelled["removed_row_count"]) == (200, 200)
    assert fleet.client.cancel_operation(operation["operation_id"]) == cancelled


def test_cancellation_counts_a_site_that_has_committed_but_not_reported(fleet, rows):
    ingest_day(fleet, 1, rows)
    operation, fields = start_ingest_without_b(fleet, 2, rows, replace=True)
    assert "STATE_DONE" in run_site_process(fleet, B, operation, fields)
    cancelled = fleet.client.cancel_operation(operation["operation_id"])
    totals = [cancelled[name] for name in ("state", "done_site_count", "added_row_count", "removed_row_count")]
    assert totals == ["cancelled", 3, 300, 300]


def test_cancellation_counts_an_export_that_the_relay_has_not_reported(fleet):
    fleet.ingest_everywhere(10)
    job_id = fleet.finish_job(fleet.client.assign_labels(fleet.run_job()["job_id"]))["job_id"]
    for site in (A, B):
        fleet.set_node_state(site, "cut")
    output = fleet.output_root / "{site}.parquet"
    operation = fleet.client.export_labels(job_id, output, sites=[A, B])
    fields = f'kind: OPERATION_KIND_EXPORT parameters {{ job_id: "{job_id}" output: "{output}" }}'
    assert "STATE_DONE" in run_site_process(fleet, A, operation, fields)
    cancelled = fleet.client.cancel_operation(operation["operation_id"])
    assert (list_site_states(fleet.client, operation), cancelled["label_count"]) == (["done", "failed"], 10)


def test_restored_job_store_does_not_resume_a_cancelled_operation(fleet, rows, tmp_path):
    ingest_day(fleet, 1, rows)
    operation, _ = start_ingest_without_b(fleet, 2, rows, replace=True)
    fleet.back_up_job_store(tmp_path / "backup")
    cancelled = fleet.client.cancel_operation(operation["operation_id"])
    fleet.restore_job_store(tmp_path / "backup")
    assert fleet.client.get_operation(operation["operation_id"]) == cancelled
    assert fleet.list_partition_names() == [[DAY_2], [DAY_1], [DAY_2]]


def test_operations_after_the_backup_keep_their_keys_and_the_running_ones_fail(fleet, rows, tmp_path):
    fleet.back_up_job_store(tmp_path / "backup")
    cancelled, _ = start_ingest_without_b(fleet, 1, rows, idempotency_key="first")
    fleet.client.cancel_operation(cancelled["operation_id"])
    running, _ = start_ingest_without_b(fleet, 2, rows, idempotency_key="second")
    fleet.restore_job_store(tmp_path / "backup")
    with pytest.raises(coreset.CoresetError, match=f"site={B}: the job store has lost") as failure:
        fleet.finish_operation(running)
    assert (failure.value.operation["error"]["code"], failure.value.operation["added_row_count"]) == (
        "unavailable",
        200,
    )
    first, second = (
        fleet.client.ingest_files(fleet.write_day(day, rows), id_column="shopper", idempotency_key=key)
        for day, key in [(1, "first"), (2, "second")]
    )
    assert (first["operation_id"], first["state"]) == (cancelled["operation_id"], "cancelled")
    assert fleet.finish_operation(second)["added_row_count"] == 100
    assert fleet.list_partition_names() == [[DAY_1, DAY_2], [DAY_2], [DAY_1, DAY_2]]


@pytest.mark.parametrize("selection", [{"names": [DAY_1]}, {"before": DAY_2}], ids=["names", "before"])
def test_drop_holds_at_a_late_site_against_an_earlier_ingest_and_its_own_repetition(fleet, rows, selection):
    ingest, _ = start_ingest_without_b(fleet, 1, rows)
    drop = fleet.finish_operation(fleet.client.drop_partitions(key="drop", **selection))
    assert (drop["done_site_count"], drop["removed_row_count"]) == (3, 200)
    fleet.set_node_state(B, "up")
    with pytest.raises(coreset.ConflictError, match=f"site={B}.*another command named partition={DAY_1}"):
        fleet.finish_operation(ingest)
    # Jobs still wait for the site's first version.
    assert [version["site"] for version in fleet.client.list_versions()] == [A, C]

    fleet.ingest_rows(B, fleet.input_root / B / f"dt={DAY_1}", id_column="shopper")
    for key in ("drop", None):
        with pytest.raises(coreset.ConflictError, match=f"site={B}.*has succeeded before"):
            fleet.finish_operation(fleet.client.drop_partitions(key=key, **selection))
    assert fleet.list_partition_names() == [[], [DAY_1], []]


def test_drop_before_spares_an_earlier_ingest_of_a_later_day(fleet, rows):
    ingest, _ = start_ingest_without_b(fleet, 2, rows)
    fleet.finish_operation(fleet.client.drop_partitions(before=DAY_2))
    fleet.set_node_state(B, "up")
    assert fleet.finish_operation(ingest)["added_row_count"] == 300


def test_drop_without_regions_is_refused(fleet, rows):
    ingest_day(fleet, 1, rows)
    with pytest.raises(coreset.InvalidArgumentError, match="regions is empty"):
        fleet.client.drop_partitions([DAY_1], regions=[])
    assert fleet.list_partition_names() == [[DAY_1]] * 3


def test_site_that_loses_its_disk_before_it_reports_stores_the_rows_again(fleet, rows):
    operation, fields = start_ingest_without_b(fleet, 1, rows)
    assert "STATE_DONE" in run_site_process(fleet, B, operation, fields)
    fleet.replace_disk(B)
    assert fleet.finish_operation(operation)["added_row_count"] == 300
    assert [partition["holders"] for partition in fleet.client.list_partitions()[1]["partitions"]] == [[B]]
    assert fleet.run_job()["total_weight"] == 300


def test_site_that_loses_its_disk_and_its_input_before_it_reports_is_not_done(fleet, rows):
    operation, fields = start_ingest_without_b(fleet, 1, rows)
    assert "STATE_DONE" in run_site_process(fleet, B, operation, fields)
    pattern = fleet.write_day(1, rows + 1, sites=[B])
    fleet.replace_disk(B)
    with pytest.raises(coreset.CoresetError, match=f"site={B}: .*no disk has them"):
        fleet.finish_operation(operation)
    fleet.finish_operation(fleet.client.ingest_files(pattern, id_column="shopper", partition=DAY_1, sites=[B]))
    assert fleet.run_job()["total_weight"] == 300


@pytest.mark.parametrize("options", [{}, {"partition": DAY_1, "register": True}], ids=["unnamed", "named"])
def test_file_without_ids_is_ingested_at_one_site_only(fleet, rows, options):
    for site in Fleet.SITES:
        write_table(fleet.input_root / site / "rows.parquet", embedding=rows[:10].tolist())
    write_table(fleet.input_root / "east.parquet", embedding=rows[:100].tolist())
    for _ in range(2):
        operation = fleet.client.ingest_files(fleet.input_root / "{region}.parquet", regions=["east"], **options)
        with pytest.raises(coreset.ConflictError, match=r"1 of 2 sites failed.*east.parquet is also at site=east/"):
            fleet.finish_operation(operation)
    assert sum(site["row_count"] for site in fleet.client.list_partitions()) == 100
    # Other files may have equal rows.
    operation = fleet.client.ingest_files(fleet.input_root / "{site}/rows.parquet", dataset="other", **options)
    assert fleet.finish_operation(operation)["added_row_count"] == 30


@pytest.mark.parametrize("is_local", [False, True])
def test_earlier_export_does_not_replace_a_later_one(fleet, rows, is_local):
    for day in (1, 2, 3):
        ingest_day(fleet, day, rows)
    job_id = fleet.finish_job(fleet.client.assign_labels(fleet.run_job()["job_id"]))["job_id"]
    output, path = fleet.output_root / "{site}.parquet", fleet.output_root / f"{B}.parquet"
    path.parent.mkdir(parents=True)
    fleet.set_node_state(B, "cut")
    earlier = fleet.client.export_labels(job_id, output, sites=[B])
    if is_local:
        coreset.export_labels(job_id, path, site=B, config_path=fleet.config_path, first_partition=DAY_3)
        fleet.set_node_state(B, "up")
    else:
        # The site runs both at once, in any order.
        later = fleet.client.export_labels(job_id, output, sites=[B], first_partition=DAY_3)
        fleet.set_node_state(B, "up")
        fleet.finish_operation(later)
    fleet.finish_operation(earlier)
    assert pq.read_table(path).num_rows == 100
    fleet.finish_operation(fleet.client.export_labels(job_id, output, sites=[B], first_partition=DAY_2))
    assert pq.read_table(path).num_rows == 200
    assert [other.name for other in path.parent.iterdir()] == [path.name]


def try_acquire_lease(file):
    """Makes other processes block when they open the file. Fails while one has it open."""
    with suppress(BlockingIOError):
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored.
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        return True
    return False


def test_paused_local_export_does_not_replace_a_later_one(fleet, rows):
    for day in (1, 2):
        ingest_day(fleet, day, rows)
    job_id = fleet.finish_job(fleet.client.assign_labels(fleet.run_job()["job_id"]))["job_id"]
    path = fleet.directory / "labels.parquet"
    options = {"site": B, "output": path}
    command = build_command("export-labels", job_id, config=fleet.config_path, **options)
    with next(fleet.get_disk(B).rglob("*.labels")).open("rb") as labels:
        wait_until(lambda: try_acquire_lease(labels))
        with subprocess.Popen(command) as earlier:
            try:
                wait_until(lambda: fcntl.fcntl(labels, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
                earlier.send_signal(signal.SIGSTOP)
                fcntl.fcntl(labels, fcntl.F_SETLEASE, fcntl.F_UNLCK)
                fleet.run_command("export-labels", job_id, first_partition=DAY_2, **options)
            finally:
                earlier.send_signal(signal.SIGCONT)
    assert (earlier.returncode, pq.read_table(path).num_rows) == (0, 100)
    fleet.run_command("export-labels", job_id, **options)
    assert pq.read_table(path).num_rows == 200


@pytest.mark.parametrize(
    ("command_name", "expected_outcome"),
    [
        ("drop", (8, [DAY_2])),
        ("delete", (8, [])),
        ("ingest", (0, [DAY_1, DAY_2])),
        ("replace", (0, [DAY_1, DAY_3])),
        ("drop ingest", (8, [DAY_1, DAY_2])),
        ("delete replace", (8, [DAY_3])),
    ],
)
def test_drop_holds_against_a_local_ingest_that_is_listing_its_inputs(fleet, rows, command_name, expected_outcome):
    commands = {
        "drop": lambda: fleet.finish_operation(fleet.client.drop_partitions(before=DAY_2)),
        "delete": lambda: fleet.client.delete_dataset("default"),
        "ingest": lambda: fleet.ingest_rows(A, rows[20:30], partition=DAY_1),
        "replace": lambda: fleet.ingest_rows(A, rows[20:30], partition=DAY_3, replace=True),
    }
    fleet.ingest_rows(A, rows[:10], partition=DAY_2)
    path = write_table(fleet.input_root / "day" / "part-0.parquet", embedding=rows[10:20].tolist())
    metadata = pq.read_metadata(path)
    metadata.set_file_path(path.name)
    metadata.write_metadata_file(path.with_name("_metadata"))
    command = build_command("ingest", path.parent, config=fleet.config_path, site=A, partition=DAY_1)
    with path.with_name("_metadata").open("rb") as summary:
        wait_until(lambda: try_acquire_lease(summary))
        with subprocess.Popen(command) as ingest:
            try:
                wait_until(lambda: fcntl.fcntl(summary, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
                ingest.send_signal(signal.SIGSTOP)
                fcntl.fcntl(summary, fcntl.F_SETLEASE, fcntl.F_UNLCK)
                for name in command_name.split():
                    commands[name]()
            finally:
                ingest.send_signal(signal.SIGCONT)
    names = fleet.list_partition_names()
    assert (ingest.returncode, names[0] if names else []) == expected_outcome


def test_export_replaces_the_output_of_another_cluster(fleet):
    fleet.ingest_everywhere(10)
    job_id = fleet.finish_job(fleet.client.assign_labels(fleet.run_job()["job_id"]))["job_id"]
    path = write_table(fleet.output_root / f"{A}.parquet", label=make_rows(1)[0])
    pq.write_table(pq.read_table(path).replace_schema_metadata({"coreset.export_order": "2000000 1 1 0"}), path)
    fleet.finish_operation(fleet.client.export_labels(job_id, fleet.output_root / "{site}.parquet"))
    assert pq.read_table(path).num_rows == 10
