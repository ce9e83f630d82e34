"""Runs the `coreset` program. Needs only the standard library."""

import json
import os
import re
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

BINARY_DIRECTORY = Path(os.environ.get("CORESET_BINARY_DIRECTORY", Path(__file__).parents[2] / "build" / "bin"))
LOG_LINE_PATTERN = re.compile(r"\[\d{4}-\d\d-\d\d ")


class CommandError(Exception):
    """The program exited with a nonzero status.

    The message has the program's error first, and then its log lines, which depend on timing.
    """

    def __init__(self, process: subprocess.CompletedProcess[str]) -> None:
        lines = sorted(process.stderr.splitlines(), key=lambda line: LOG_LINE_PATTERN.match(line) is not None)
        super().__init__("\n".join([f"`{' '.join(process.args)}` exited with status {process.returncode}:", *lines]))
        self.exit_status = process.returncode
        self.stderr = process.stderr


def build_command(*arguments: object, **options: object) -> list[str]:
    """Turns `link_mbit=20` into `--link-mbit=20` and `on_read=True` into `--on-read`. Omits options that are None."""
    flags = {"--" + name.replace("_", "-"): value for name, value in options.items() if value is not None}
    return [
        str(BINARY_DIRECTORY / "coreset"),
        *map(str, arguments),
        *(flag if value is True else f"{flag}={value}" for flag, value in flags.items()),
    ]


def run_command(*arguments: object, environment: Mapping[str, str] | None = None, **options: object) -> str:
    """Runs `coreset` and returns its standard output, or raises CommandError."""
    process = subprocess.run(
        build_command(*arguments, **options), env={**os.environ, **(environment or {})}, capture_output=True, text=True
    )
    if process.returncode != 0:
        raise CommandError(process)
    return process.stdout


@contextmanager
def start_cluster(directory: Path, **options: object) -> Iterator[dict[str, Any]]:
    """Yields the status of a local cluster, and then stops it."""
    command = build_command("cluster", "up", directory=directory, json=True, **options)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield json.loads(process.stdout.readline())
        finally:
            process.terminate()
