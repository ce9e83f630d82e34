"""Runs one job and sends SIGKILL to one node meanwhile. The local cluster restarts the node."""

import json
import os
import signal
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.product import CommandError, JobOutput, build_command, read_output

ROLES = ("site", "relay", "coordinator")
STEPS = ("pin", "measure", "seed", "count", "sample", "anchors", "coreset", "solve", "refine", "calibrate")


@dataclass(frozen=True)
class NodeCrash:
    role: str
    step: str
    # After the first progress update that lists `step`. Updates are up to 0.2 s apart.
    delay_seconds: float = 0


def choose_node(input_directory: Path, role: str) -> str:
    """Returns the largest site, the relay of the last region, which is remote, or the coordinator."""
    sites = json.loads((input_directory / "dataset.json").read_text())["sites"]
    return {
        "site": "{region}/{site}".format(**max(sites, key=lambda site: site["row_count"])),
        "relay": f"{max(site['region'] for site in sites)}-relay-0",
        "coordinator": "coordinator-0",
    }[role]


def find_node_process(parent_process_id: int, node_name: str) -> int:
    """Returns the ID of the child of `parent_process_id` that runs the node."""
    command = ["ps", "-ww", "--ppid", str(parent_process_id), "-o", "pid=,args="]
    for line in subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines():
        if f"--name={node_name}" in line.split():
            return int(line.split()[0])
    raise LookupError(f"parent_process_id={parent_process_id} has no child that runs node_name={node_name}")


def run_job_with_crash(input_directory: Path, output_directory: Path, crash: NodeCrash, **options: Any) -> JobOutput:
    """Raises RuntimeError if the job ended before the node was killed."""
    node_name = choose_node(input_directory, crash.role)
    command = build_command("--supervised", "run", input_directory, output_directory=output_directory, **options)
    node_process_id, error_lines = 0, []
    steps: list[str] = []
    was_killed = threading.Event()

    def kill_node() -> None:
        if any(step in STEPS for step in steps):
            os.kill(node_process_id, signal.SIGKILL)
            was_killed.set()
            print(f"killed {node_name} in step {' + '.join(steps)}", flush=True)

    timer = threading.Timer(crash.delay_seconds, kill_node)
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as process:
        assert process.stderr is not None
        for line in process.stderr:
            if not line.startswith("{"):
                error_lines.append(line)
                continue
            # The first update comes from the ingest, so the search does not delay the signal.
            node_process_id = node_process_id or find_node_process(process.pid, node_name)
            steps = json.loads(line)["description"].partition(",")[0].split(" + ")
            if timer.ident is None and crash.step in steps:
                timer.start()
        timer.cancel()
        exit_status = process.wait()
    if exit_status != 0:
        raise CommandError(subprocess.CompletedProcess(command, exit_status, "", "".join(error_lines)))
    if not was_killed.is_set():
        raise RuntimeError(f"the job ended before {crash}; use a larger workload or a shorter delay")
    return read_output(output_directory)
