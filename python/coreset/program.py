"""Runs the `coreset` program as a child that cannot outlive this process."""

import json
import os
import shutil
import subprocess
import tempfile
import warnings
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import IO, Any

import numpy as np

from coreset.documents import ReaderOptions
from coreset.errors import ERROR_CLASSES_BY_EXIT_CODE, CoresetError, InvalidArgumentError, ProgramNotFoundError
from coreset.progress import ProgressBar

BUNDLED_PROGRAM = Path(__file__).parent / "bin" / "coreset"
STOP_TIMEOUT_SECONDS = 15
WARNING_PREFIX = "warning: "
PROGRESS_PREFIX = '{"completed_fraction":'
BOOLEAN_READER_OPTIONS = [name for name, annotation in ReaderOptions.__annotations__.items() if annotation is bool]


def find_program() -> str:
    setting = os.environ.get("CORESET_PROGRAM")
    if path := shutil.which(setting or str(BUNDLED_PROGRAM if BUNDLED_PROGRAM.exists() else "coreset")):
        return path
    cause = f"CORESET_PROGRAM={setting} is not executable" if setting else "it is not on PATH"
    raise ProgramNotFoundError(
        f"cannot run the coreset program: {cause}. Build it with `make build` or unpack a release, then add its "
        "bin directory to PATH, or set the environment variable CORESET_PROGRAM to the program's path"
    )


def format_flags(options: Mapping[str, object]) -> list[str]:
    """Turns link_mbit=20 into --link-mbit=20 and replace=True into --replace. Omits None and False."""
    flags = []
    for name, option in options.items():
        flag = "--" + name.replace("_", "-")
        values = option if isinstance(option, Iterable) and not isinstance(option, str) else [option]
        for value in values:
            if value is True:
                flags.append(flag)
            elif value is not None and value is not False:
                flags.append(f"{flag}={value}")
    return flags


def check_boolean(name: str, value: object) -> bool:
    """Refuses text such as "false", which Python would take for True."""
    if isinstance(value, str):
        raise InvalidArgumentError(f"{name}={value!r}, expected True or False")
    return bool(value)


def check_reader_options(options: ReaderOptions) -> None:
    if unknown_names := options.keys() - ReaderOptions.__optional_keys__:
        raise TypeError(
            f"unexpected keyword arguments {sorted(unknown_names)}, expected {sorted(ReaderOptions.__optional_keys__)}"
        )
    if (columns := options.get("feature_columns")) is not None and len(columns) == 0:
        raise InvalidArgumentError("feature_columns is empty, expected at least one column, or None for the default")


def format_reader_flags(options: ReaderOptions) -> list[str]:
    check_reader_options(options)
    header = options.get("header")
    # In pandas, header=0 means that the first line is the header.
    if header is not None and not isinstance(header, bool | np.bool_):
        raise InvalidArgumentError(f"header={header!r}, expected True if the first line holds column names, or False")
    booleans = {name: check_boolean(name, options.get(name)) for name in BOOLEAN_READER_OPTIONS}
    # As on the command line, a single string is a comma-separated list.
    columns = {
        option: [str(name).replace(",", "\\,") for name in names]
        for option, names in options.items()
        if option.endswith("_columns") and isinstance(names, Iterable) and not isinstance(names, str)
    }
    return format_flags({**options, **booleans, **columns, "no_header": header is not None and not header})


def start_program(arguments: Sequence[str], stdout: IO[Any] | int, stderr: IO[Any] | int) -> subprocess.Popen[str]:
    """The child stops when its standard input closes, as it does when this process ends in any way.

    It has its own session, so a terminal's Ctrl-C or a notebook's interrupt reaches only Python.
    """
    return subprocess.Popen(
        [find_program(), "--supervised", *arguments],
        stdin=subprocess.PIPE,
        stdout=stdout,
        stderr=stderr,
        encoding="utf-8",
        errors="replace",
        start_new_session=True,
    )


def stop_program(process: subprocess.Popen[str]) -> None:
    with process:
        process.terminate()
        try:
            process.wait(STOP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()


def make_program_error(exit_status: int, error_output: str) -> CoresetError:
    output = error_output.strip().removeprefix("error: ").removesuffix("\nRun with --help for more information.")
    message = output or f"the coreset program ended with status={exit_status}"
    return ERROR_CLASSES_BY_EXIT_CODE.get(exit_status, CoresetError)(message)


def run_program(command: str, flags: Sequence[str], operands: Sequence[str | Path], show_progress: bool | None) -> str:
    """Returns the standard output, or raises the error that the exit status stands for."""
    with tempfile.TemporaryFile("w+", encoding="utf-8") as output, ProgressBar(show_progress) as progress:
        process = start_program([command, *flags, "--", *map(str, operands)], output, subprocess.PIPE)
        diagnostics = ""
        try:
            for line in process.stderr or ():
                if line.startswith(PROGRESS_PREFIX):
                    update = json.loads(line)
                    progress.show_progress(update["completed_fraction"], update["description"])
                elif line.startswith(WARNING_PREFIX):
                    warnings.warn(line.removeprefix(WARNING_PREFIX).strip(), stacklevel=1)
                else:
                    diagnostics += line
            process.wait()
        finally:
            stop_program(process)
        if process.returncode != 0:
            raise make_program_error(process.returncode, diagnostics)
        output.seek(0)
        return output.read()
