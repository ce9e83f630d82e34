"""ingest, drop-partition and export-labels with --all-sites."""

import json
import os
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from fleet import Fleet, make_rows, write_table
from pyarrow import ipc
from site_operations import hold_writer_lock, list_child_ids, list_site_states, run_site_process

import coreset
from harness.product import build_command
from polling import wait_until

A, B, C = Fleet.SITES
DAY_1, DAY_2 = "2030-01-01", "2030-01-02"


def run_everywhere(fleet, *arguments, **options):
    command = build_command(*arguments, config=fleet.config_path, all_sites=True, **options)
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def ingest_day(fleet, day, rows, **options):
    return fleet.client.ingest_files(fleet.write_day(day, rows), id_column="shopper", **options)


def get_process_id(fleet, name):
    status = subprocess.check_output(build_command("cluster", "status", directory=fleet.directory, json=True))
    return next(node["process_id"] for node in json.loads(status)["nodes"] if node["name"] == name)


def wait_for_blocked_child(daemon_id):
    """Returns the ID of the daemon's process that waits for the writer lock."""

    def is_waiting(process_id):
        with suppress(OSError):
            return "waiting for another" in Path(f"/proc/{process_id}/fd/2").read_text()

    return wait_until(lambda: next(filter(is_waiting, list_child_ids(daemon_id)), None))


def test_ingest_reports_every_failed_site_and_its_repetition_adds_only_their_rows(fleet, rows):
    pattern = fleet.write_day(1, rows, sites=[B])
    process = run_everywhere(fleet, "ingest", pattern, id_column="shopper", register=True)
    assert process.returncode == 2
    lines = process.stdout.splitlines()
    assert lines[0].endswith("failed: 1 of 3 sites done, 2 failed")
    assert lines[1:3] == ["feature columns  embedding", "added 100 rows, removed 0 rows"]
    assert [line.split(": ")[0] for line in lines[3:]] == [f"failed   {A}", f"failed   {C}"]

    fleet.write_day(1, rows, sites=[A, C])
    for added_row_count in (200, 0):
        operation = fleet.run_json("ingest", pattern, all_sites=True, id_column="shopper", register=True)
        assert (operation["state"], operation["added_row_count"]) == ("done", added_row_count)
    assert fleet.list_partition_names() == [[DAY_1]] * 3
    assert [entry["state"] for entry in fleet.run_json("operations")["operations"]] == ["done", "done", "failed"]


def test_ingest_passes_its_options_and_expands_the_region(fleet):
    fleet.input_root.mkdir()
    (fleet.input_root / "west.csv").write_text("x;y;note;w\n1,5;2;a;2\n3;4;b;3\nnan;1;c;1\n")
    options = {"delimiter": ";", "decimal_comma": True, "ignore_columns": "note", "weight_column": "w"}
    options |= {"skip_invalid_rows": True, "partition": "p", "dataset": "other", "exclude_region": "east"}
    operation = fleet.run_json("ingest", fleet.input_root / "{region}.csv", all_sites=True, **options)
    assert [(site["site"], site["added_row_count"], site["skipped_row_count"]) for site in operation["sites"]] == [
        (C, 2, 1)
    ]
    report = fleet.run_job(1, dataset="other", regions=["west"], last_partition="p")
    assert (report["total_weight"], report["parameters"]["excluded_sites"]) == (5, [A, B])
    assert fleet.client.fetch_centers(report["job_id"])[0] == pytest.approx([2.4, 3.2])


def test_invalid_requests_create_no_operation(fleet):
    fleet.ingest_everywhere(10, partition=DAY_1)
    for exit_code, arguments in [
        (2, ["ingest", "relative.csv"]),
        (2, ["ingest", "/a.csv", "--site", A]),
        (2, ["ingest", "/a.csv", "--purge"]),
        (2, ["ingest", "/a.csv", "--region", "north"]),
        (2, ["ingest", "/a.csv", "--exclude-site", "east/z"]),
        (2, ["drop-partition"]),
        (2, ["drop-partition", DAY_1, "--before", DAY_2]),
        (2, ["drop-partition", "--before", DAY_2, "--dataset", "mistyped"]),
        (7, ["drop-partition", "mistyped"]),
    ]:
        assert run_everywhere(fleet, *arguments).returncode == exit_code, arguments
    assert fleet.client.list_operations() == []


def test_key_returns_a_done_operation_and_restarts_a_failed_one(fleet, rows):
    pattern = fleet.write_day(1, rows, sites=[A, B])
    first = fleet.client.ingest_files(pattern, id_column="shopper", idempotency_key="night")
    with pytest.raises(coreset.InvalidArgumentError, match=f"1 of 3 sites failed, such as site={C}") as failure:
        fleet.finish_operation(first)
    assert failure.value.operation["done_site_count"] == 2
    second = fleet.finish_operation(ingest_day(fleet, 1, rows, idempotency_key="night"))
    assert second["operation_id"] != first["operation_id"]
    assert fleet.client.ingest_files(pattern, id_column="shopper", idempotency_key="night") == second
    with pytest.raises(coreset.ConflictError, match="other parameters"):
        ingest_day(fleet, 2, rows, idempotency_key="night")


def test_site_reads_only_below_its_input_roots(fleet, rows, tmp_path):
    secret = write_table(tmp_path / "data-private/rows.parquet", embedding=rows.tolist())
    root = fleet.input_root
    inside = write_table(root / "inside/rows.parquet", embedding=rows[:10].tolist())
    (root / "nested/deep").mkdir(parents=True)
    (root / "nested/deep/rows.parquet").symlink_to(secret)
    (root / "linked").symlink_to(secret.parent)
    (root / "alias.parquet").symlink_to(inside)
    for path in [
        secret,
        tmp_path / "missing.parquet",
        root / "../data-private",
        root / "linked/rows.parquet",
        root / "linked/..",
        root / "nested",
    ]:
        with pytest.raises(coreset.PermissionDeniedError, match="input_roots"):
            fleet.finish_operation(fleet.client.ingest_files(path, sites=[A]))
    operation = fleet.finish_operation(fleet.client.ingest_files(root / "inside/../alias.parquet", sites=[A]))
    assert operation["added_row_count"] == 10


def test_sites_have_no_roots_by_default(cluster, rows, tmp_path):
    operation = cluster.client.ingest_files(write_table(tmp_path / "rows.parquet", embedding=rows.tolist()))
    with pytest.raises(coreset.PermissionDeniedError, match=r"2 of 2 sites failed.*input_roots=\[\]"):
        cluster.client.wait_for_operation(operation["operation_id"])


def test_unreachable_site_shows_in_the_progress_and_fails_after_the_timeout(fleet, rows):
    fleet.set_node_state(B, "cut")
    process = run_everywhere(fleet, "ingest", fleet.write_day(1, rows), id_column="shopper", site_timeout_seconds=4)
    assert process.returncode == 3
    assert f"1 blocked, such as {B}: cannot reach" in process.stderr
    assert f"failed   {B}: no result within site_timeout_seconds=4" in process.stdout
    assert fleet.list_partition_names() == [[DAY_1], [], [DAY_1]]


def test_delayed_site_does_not_undo_a_later_command(fleet, rows):
    fleet.set_node_state(B, "cut")
    operation = ingest_day(fleet, 1, rows, partition=DAY_1)
    path = write_table(fleet.input_root / "fixed.parquet", shopper=[5000], embedding=rows[:1].tolist())
    fleet.ingest_rows(B, path, partition=DAY_1, id_column="shopper")
    fleet.set_node_state(B, "up")
    with pytest.raises(coreset.ConflictError, match=f"1 of 3 sites failed, such as site={B}.*another command named"):
        fleet.finish_operation(operation)
    assert [site["row_count"] for site in fleet.client.list_partitions()] == [100, 1, 100]


@pytest.mark.parametrize("partition", [None, DAY_1])
def test_site_that_repeats_a_committed_command_reports_its_first_outcome(fleet, rows, tmp_path, partition):
    fleet.set_node_state(B, "cut")
    pattern = fleet.write_day(1, rows) + "/part-0.parquet"
    operation = fleet.client.ingest_files(pattern, id_column="shopper", partition=partition)
    fleet.back_up_job_store(tmp_path / "backup")
    fleet.set_node_state(B, "up")
    fleet.finish_operation(operation)
    coreset.drop_partitions([partition or "+00000001"], site=B, config_path=fleet.config_path)
    fleet.restore_job_store(tmp_path / "backup")
    assert fleet.finish_operation(operation)["added_row_count"] == 300
    assert [site["row_count"] for site in fleet.client.list_partitions()] == [100, 0, 100]


def test_ingest_survives_the_death_of_each_process(deployment, tmp_path):
    deployment.node_keys = dict.fromkeys("ab", f', input_roots = ["{tmp_path}/input/{{site}}"]')
    deployment.write_config("ab")
    deployment.restart_nodes("a", "b")
    for index, site in enumerate("ab"):
        rows = make_rows(50, index)
        (tmp_path / "input" / site).mkdir(parents=True)
        (tmp_path / "input" / site / "rows.csv").write_text("".join(f"{x},{y},{z}\n" for x, y, z in rows))
    client = deployment.create_client()

    def wait_for_child():
        return wait_until(lambda: list_child_ids(deployment.processes["b"].pid))[0]

    with hold_writer_lock(deployment.directory / "data/b"):
        arguments = ["ingest", tmp_path / "input/{site}", "--all-sites", "--json", "--retry-seconds=120"]
        process = subprocess.Popen(build_command(*arguments, config=deployment.config_path), stdout=subprocess.PIPE)
        os.kill(child_id := wait_for_child(), signal.SIGKILL)
        wait_until(lambda: wait_for_child() != child_id)
        for name in ("b", "relay", "main", "a"):
            node = deployment.processes.pop(name)
            node.kill()
            node.wait()
            deployment.restart_nodes(name)
            wait_for_child()
    operation = json.loads(process.communicate(timeout=120)[0])
    assert (process.returncode, operation["added_row_count"]) == (0, 100)
    assert [site["row_count"] for site in client.list_partitions()] == [150, 250]


def test_cancellation_stops_a_running_site(fleet, rows):
    fleet.finish_operation(ingest_day(fleet, 1, rows))
    process_id = get_process_id(fleet, B)
    with hold_writer_lock(fleet.get_disk(B)):
        operation = ingest_day(fleet, 2, rows)
        wait_until(lambda: list_site_states(fleet.client, operation) == ["done", "running", "done"])
        assert fleet.run_json("operations", operation["operation_id"], cancel=True)["state"] == "cancelled"
        wait_until(lambda: not list_child_ids(process_id))
    with pytest.raises(coreset.CancelledError):
        fleet.finish_operation(operation)
    assert fleet.list_partition_names() == [[DAY_1, DAY_2], [DAY_1], [DAY_1, DAY_2]]


def test_ingest_continues_if_the_sites_directory_is_emptied_under_it(fleet, rows):
    fleet.finish_operation(ingest_day(fleet, 1, rows))
    daemon_id = get_process_id(fleet, B)
    with hold_writer_lock(fleet.get_disk(B)):
        operation = ingest_day(fleet, 2, rows, sites=[B])
        wait_for_blocked_child(daemon_id)
        fleet.get_disk(B).rename(fleet.directory / "removed")
    assert fleet.finish_operation(operation)["added_row_count"] == 100
    assert len(list(fleet.get_disk(B).rglob("*.rows"))) == 1


@pytest.mark.parametrize("name", ["rows.parquet", "rows.arrow", "rows.arrows", "rows.npy", "rows.csv.gz"])
def test_site_waits_for_a_file_that_is_half_written(fleet, rows, name):
    path = write_table(fleet.input_root / "rows.parquet", embedding=rows[:100].tolist())
    with ipc.new_file(path.with_suffix(".arrow"), (table := pq.read_table(path)).schema) as writer:
        writer.write_table(table)
    with ipc.new_stream(path.with_suffix(".arrows"), table.schema) as writer:
        writer.write_table(table)
    np.save(path.with_suffix(".npy"), rows[:100])
    np.savetxt(path.with_suffix(".csv.gz"), rows[:100], delimiter=",")
    contents = (path := path.with_name(name)).read_bytes()
    path.write_bytes(contents[: len(contents) // 2])
    operation = fleet.client.ingest_files(path, sites=[A])
    wait_until(lambda: list_site_states(fleet.client, operation) != ["running"])
    assert (
        "the file is truncated" in fleet.client.get_operation(operation["operation_id"])["sites"][0]["error"]["message"]
    )
    with path.open("ab") as file:
        file.write(contents[len(contents) // 2 :])
    assert fleet.finish_operation(operation)["added_row_count"] == 100


def test_site_whose_process_stalls_fails_by_name(fleet, rows):
    fleet.finish_operation(ingest_day(fleet, 1, rows))
    daemon_id = get_process_id(fleet, B)
    with hold_writer_lock(fleet.get_disk(B)):
        operation = ingest_day(fleet, 2, rows, sites=[B], site_timeout_seconds=10)
        os.kill(wait_for_blocked_child(daemon_id), signal.SIGSTOP)
    with pytest.raises(coreset.CoresetError, match=f"site={B}: the site's process made no progress"):
        fleet.finish_operation(operation)
    assert fleet.finish_operation(ingest_day(fleet, 2, rows, sites=[B]))["added_row_count"] == 100
    wait_until(lambda: not list_child_ids(daemon_id))


def test_ingest_that_waits_for_a_stalled_process_continues_after_its_timeout(fleet, rows):
    fleet.finish_operation(ingest_day(fleet, 1, rows))
    daemon_id = get_process_id(fleet, B)
    with hold_writer_lock(fleet.get_disk(B)):
        stalled = ingest_day(fleet, 2, rows, sites=[B], site_timeout_seconds=10)
        stalled_process_id = wait_for_blocked_child(daemon_id)
        os.kill(stalled_process_id, signal.SIGSTOP)
        waiting = ingest_day(fleet, 3, rows, sites=[B])
        with pytest.raises(coreset.CoresetError, match="made no progress"):
            fleet.finish_operation(stalled)
        # Like a lock of the stalled process, this one is held until that exits.
        wait_until(lambda: stalled_process_id not in list_child_ids(daemon_id))
    assert fleet.finish_operation(waiting)["added_row_count"] == 100


def test_site_whose_lock_a_stalled_command_holds_fails_by_name(fleet, rows):
    fleet.finish_operation(ingest_day(fleet, 1, rows))
    with hold_writer_lock(fleet.get_disk(B)):
        operation = ingest_day(fleet, 2, rows, sites=[B], site_timeout_seconds=10)
        wait_until(lambda: list_site_states(fleet.client, operation) != ["running"])
    with pytest.raises(coreset.CoresetError, match=f"site={B}: another command has locked"):
        fleet.finish_operation(operation)


def test_drop_before_compares_by_value_and_needs_no_site(fleet, tmp_path):
    kept_names = ["+00000001", "day10", "day11", "__HIVE_DEFAULT_PARTITION__"]
    for index, name in enumerate([None, "day2", "day9", *kept_names[1:]]):
        fleet.ingest_rows(A, make_rows(10, index), partition=name)
    fleet.ingest_rows(B, make_rows(20), partition="day9")
    fleet.set_node_state(B, "cut")
    for removed_row_count in (40, 0):
        operation = fleet.run_json("drop-partition", all_sites=True, before="day10")
        assert (operation["done_site_count"], operation["removed_row_count"]) == (3, removed_row_count)
    assert fleet.list_partition_names() == [kept_names, [], []]
    fleet.set_node_state(B, "up")
    wait_until(lambda: not list(fleet.get_disk(B).rglob("*.header")))
    assert fleet.finish_operation(fleet.client.drop_partitions(["day11"]))["removed_row_count"] == 10


def test_repeated_drop_does_not_undo_a_backfill_without_a_new_key(fleet):
    fleet.ingest_everywhere(10, partition=DAY_1)
    fleet.finish_operation(fleet.client.drop_partitions(before=DAY_2))
    fleet.ingest_rows(B, make_rows(20), partition=DAY_1)
    process = run_everywhere(fleet, "drop-partition", before=DAY_2)
    assert (process.returncode, "--key" in process.stdout) == (8, True)
    assert fleet.finish_operation(fleet.client.drop_partitions(before=DAY_2, key="second"))["removed_row_count"] == 20


def test_drop_that_is_repeated_after_a_restart_without_a_quorum_takes_effect_once(deployment):
    deployment.ingest_rows("a", make_rows(10), partition=DAY_1)
    deployment.stop_node("relay")
    with pytest.raises(coreset.UnavailableError):
        deployment.create_client(retry_seconds=0).drop_partitions(before=DAY_2, idempotency_key="night")
    deployment.stop_node("main")
    deployment.restart_nodes("relay", "main")
    client = deployment.create_client()
    operation = client.drop_partitions(before=DAY_2, idempotency_key="night")
    assert client.wait_for_operation(operation["operation_id"], timeout_seconds=120)["removed_row_count"] == 10
    assert [site["row_count"] for site in client.list_partitions()] == [100, 200]
    assert len(client.list_operations()) == 1


@pytest.fixture
def assign_job_id(fleet, rows):
    for day in (1, 2):
        fleet.finish_operation(ingest_day(fleet, day, rows, register=True))
    return fleet.finish_job(fleet.client.assign_labels(fleet.run_job(4)["job_id"]))["job_id"]


def test_export_equals_the_local_one_and_survives_a_restart(fleet, assign_job_id):
    output = fleet.output_root / "{site}.parquet"
    fleet.set_node_state(C, "cut")
    operation = fleet.client.export_labels(assign_job_id, output)
    wait_until(lambda: list_site_states(fleet.client, operation) == ["done", "done", "blocked"])
    with fleet.stop_nodes():
        pass
    assert fleet.finish_operation(operation)["label_count"] == 600
    for site in Fleet.SITES:
        labels = pq.read_table(fleet.output_root / f"{site}.parquet").to_pydict()
        assert labels == fleet.read_labels(assign_job_id, site)
    process = run_everywhere(fleet, "export-labels", assign_job_id, output=output, first_partition=DAY_2)
    assert (process.returncode, process.stdout.splitlines()[1]) == (0, "wrote 300 labels")
    assert run_everywhere(fleet, "export-labels", assign_job_id, output=output.with_name("all.parquet")).returncode == 2


def test_delayed_process_of_an_ended_export_leaves_a_later_export_unchanged(fleet, assign_job_id):
    output = fleet.output_root / "{site}.parquet"
    operation = fleet.finish_operation(fleet.client.export_labels(assign_job_id, output))
    fleet.finish_operation(fleet.client.export_labels(assign_job_id, output, first_partition=DAY_2))
    path = fleet.output_root / f"{A}.parquet"
    expected_bytes = path.read_bytes()

    # The first operation's process, as on a host that was frozen since the daemon started it.
    parameters = f'job_id: "{assign_job_id}" output: "{output}"'
    status = run_site_process(fleet, A, operation, f"kind: OPERATION_KIND_EXPORT parameters {{ {parameters} }}")
    assert path.read_bytes() == expected_bytes
    assert "no longer waits for site=" in status
    assert not list(path.parent.glob(".*"))


def test_site_writes_only_below_its_output_roots(fleet, assign_job_id, tmp_path):
    root, outside = fleet.output_root, tmp_path / "labels-private"
    outside.mkdir()
    (root / "dangling/east").mkdir(parents=True)
    (root / "dangling/east/a").symlink_to(outside / "new.parquet")
    (root / "linked").symlink_to(outside)
    for directory in [
        outside,
        fleet.input_root,
        root / "..",
        root / "linked",
        root / "new/../linked",
        root / "dangling",
    ]:
        with pytest.raises(coreset.PermissionDeniedError, match="output_roots"):
            fleet.finish_operation(fleet.client.export_labels(assign_job_id, directory / "{site}", sites=[A]))
    assert list(outside.iterdir()) == []
    shutil.rmtree(root)
    root.symlink_to(fleet.input_root)
    with pytest.raises(coreset.InvalidArgumentError, match="it is an input file"):
        fleet.finish_operation(fleet.client.export_labels(assign_job_id, root / f"{{site}}/dt={DAY_1}/part-0.parquet"))
