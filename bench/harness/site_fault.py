"""Runs one job and sends SIGKILL to its largest site during a step. The local cluster restarts the site."""

import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

from harness.product import CommandError, JobOutput, build_command, read_output

SITE_STEPS = ("pin", "seed", "count", "sample")


def find_largest_site(input_directory: Path) -> str:
    sites = json.loads((input_directory / "dataset.json").read_text())["sites"]
    return "{region}/{site}".format(**max(sites, key=lambda site: site["row_count"]))


def find_node_process(parent_process_id: int, node_name: str) -> int:
    """Returns the ID of the child of `parent_process_id` that runs the node."""
    command = ["ps", "-ww", "--ppid", str(parent_process_id), "-o", "pid=,args="]
    for line in subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines():
        if f"--name={node_name}" in line.split():
            return int(line.split()[0])
    raise LookupError(f"parent_process_id={parent_process_id} has no child that runs node_name={node_name}")


def run_job_with_site_crash(input_directory: Path, output_directory: Path, step: str, **options: Any) -> JobOutput:
    """Kills the site at the first progress update that lists `step`. Updates are up to 0.2 s apart."""
    site = find_largest_site(input_directory)
    command = build_command("--supervised", "run", input_directory, output_directory=output_directory, **options)
    site_process_id, is_killed, error_lines = None, False, []
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as process:
        assert process.stderr is not None
        for line in process.stderr:
            if not line.startswith("{"):
                error_lines.append(line)
                continue
            # The first update comes from the ingest, so the search does not delay the signal.
            site_process_id = site_process_id or find_node_process(process.pid, site)
            if not is_killed and step in json.loads(line)["description"].partition(",")[0].split(" + "):
                os.kill(site_process_id, signal.SIGKILL)
                is_killed = True
                print(f"killed {site} in step {step}", flush=True)
        exit_status = process.wait()
    if exit_status != 0:
        raise CommandError(subprocess.CompletedProcess(command, exit_status, "", "".join(error_lines)))
    if not is_killed:
        raise RuntimeError(f"no progress update listed step={step}, so no site was killed; use a larger workload")
    return read_output(output_directory)
