"""bench/deploy and bench/check-deployment, with hosts on loopback addresses."""

import json
import os
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from harness.deployment_night import COMMAND_NAMES, Night

BENCH_DIRECTORY = Path(__file__).parents[2] / "bench"
ROW_COUNT = 280_000
PLACEMENTS = ("coordinator region-0", "relay region-0", "relay region-1", "site region-0", "site region-1")


def run_script(name, *arguments):
    process = subprocess.run([BENCH_DIRECTORY / name, *arguments], capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


def wait_for_record(path, min_unix_seconds):
    """Waits until the monitor's output at `path` has a complete record from after `min_unix_seconds`."""
    deadline = time.monotonic() + 120
    while not (lines := path.read_text().split("\n")[:-1]) or json.loads(lines[-1])["unix_seconds"] < min_unix_seconds:
        assert time.monotonic() < deadline, f"path={path} has no record after unix_seconds={min_unix_seconds}"
        time.sleep(0.05)


def test_deployed_nights_run_the_five_commands_and_pass_the_checks(tmp_path):
    # The addresses derive from the process ID, so fixed ports do not collide with those of another test process.
    addresses = [127 << 24 | index << 21 | os.getpid() % 2**21 for index in (1, 2, 3, 6, 7)]
    hosts = [".".join(map(str, address.to_bytes(4))) for address in addresses]
    (tmp_path / "hosts").write_text("".join(f"{host} {line}\n" for host, line in zip(hosts, PLACEMENTS, strict=True)))
    options = "--workload=embeddings", f"--rows={ROW_COUNT}", "--k=8", "--sites=4", "--region-shares=70,30"
    paths = f"--hosts={tmp_path / 'hosts'}", f"--data-directory={tmp_path / 'data'}"
    run_script("deploy", "plan", tmp_path / "plan", *paths, "--site-host-cores=1", *options)
    states = [tmp_path / host for host in hosts]
    monitor_paths = [state / "monitor.json" for state in states]

    with ExitStack() as stack:
        for state, monitor_path in zip(states, monitor_paths, strict=True):
            run_script("deploy", "configure", state, f"--plan={tmp_path / 'plan'}", f"--host={state.name}")
            stack.callback(run_script, "deploy", "stop", state)
            run_script("deploy", "start", state)
            file = stack.enter_context(monitor_path.open("w"))
            monitor = stack.enter_context(subprocess.Popen([BENCH_DIRECTORY / "deploy", "monitor", state], stdout=file))
            stack.callback(monitor.terminate)
        for path in monitor_paths:
            wait_for_record(path, 0)
        run_script("deploy", "night", states[0], "first")
        run_script("deploy", "night", states[0], "second", "--after=first", "--new-days=2", "--commands=ingest")
        run_script("deploy", "night", states[0], "second", "--labeled-days=2", "--commands", *COMMAND_NAMES[1:])
        end_time = time.time()
        checks = run_script("check-deployment", states[0], "first", "second")
        for path in monitor_paths:
            wait_for_record(path, end_time)
    tables = run_script("check-deployment", states[0], "second", "--monitors", *monitor_paths)

    first, second = (Night.read_file(states[0], name).outputs for name in ("first", "second"))
    assert "all checks passed" in checks
    assert first["export-labels"]["label_count"] == ROW_COUNT
    assert second["submit"]["parameters"]["warm_start_job_id"] == first["submit"]["job_id"]
    assert second["export-labels"]["label_count"] == second["drop-partition"]["removed_row_count"] > 0
    rows = {tuple(cell.strip() for cell in line.split("|")[1:3]) for line in tables.splitlines()}
    assert {(step, "site") for step in ("ingest", "measure", "assign", "export-labels")} <= rows


def test_label_count_that_differs_from_the_ingested_rows_is_a_violation():
    outputs = {"ingest": {"added_row_count": 6}, "assign": {"point_count": 5, "cluster_sizes": [2, 3]}}

    assert Night("second", 1, "first", 1, 2, outputs).check_label_counts() == []
    assert "'added_row_count': 6" in Night("second", 1, "first", 1, 1, outputs).check_label_counts()[0]
