"""Runs the `coreset` program."""

import json
import os
import subprocess
from pathlib import Path

from history.operations import Json

BINARY_DIRECTORY = Path(os.environ.get("CORESET_BINARY_DIRECTORY", Path(__file__).parents[2] / "build" / "bin"))


def build_command(*arguments: object) -> list[str]:
    return [str(BINARY_DIRECTORY / "coreset"), *map(str, arguments)]


def try_command(*arguments: object, kill_after_seconds: float | None = None) -> Json:
    """Returns `exit_status`, `stderr` and, on success, the JSON `output`. A killed command has a negative status."""
    with subprocess.Popen(
        build_command(*arguments), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            stdout, stderr = process.communicate(timeout=kill_after_seconds)
        except subprocess.TimeoutExpired:
            process.kill()
            stdout, stderr = process.communicate()
    has_output = process.returncode == 0 and "--json" in arguments
    return {"exit_status": process.returncode, "stderr": stderr, "output": json.loads(stdout) if has_output else {}}


def run_command(*arguments: object) -> Json:
    """Returns the output of a command that must succeed."""
    result = try_command(*arguments)
    if result["exit_status"] != 0:
        raise RuntimeError(f"{build_command(*arguments)}: exit_status={result['exit_status']}: {result['stderr']}")
    output: Json = result["output"]
    return output
