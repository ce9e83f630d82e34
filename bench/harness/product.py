"""Runs the `coreset` program and reads its input and output directories."""

import json
import os
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from harness.arrays import FloatArray, get_thread_count
from harness.datasets import Dataset

BINARY_DIRECTORY = Path(os.environ.get("CORESET_BINARY_DIRECTORY", Path(__file__).parents[2] / "build" / "bin"))
ARRAY_FILE_NAMES = ("coreset_points.npy", "coreset_weights.npy", "centers.npy")
DEFAULT_EPSILON = 0.05


class CommandError(Exception):
    """The program exited with a nonzero status."""

    def __init__(self, process: subprocess.CompletedProcess[str]) -> None:
        super().__init__(f"`{' '.join(process.args)}` exited with status {process.returncode}:\n{process.stderr}")
        self.exit_status = process.returncode
        self.stderr = process.stderr


@dataclass(frozen=True)
class JobOutput:
    points: FloatArray
    weights: FloatArray
    centers: FloatArray
    report: dict[str, Any]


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


def read_output(output_directory: Path) -> JobOutput:
    points, weights, centers = (np.load(output_directory / name) for name in ARRAY_FILE_NAMES)
    return JobOutput(points, weights, centers, json.loads((output_directory / "report.json").read_text()))


def run_job(input_directory: Path, output_directory: Path, **options: Any) -> JobOutput:
    run_command("run", input_directory, output_directory=output_directory, **options)
    return read_output(output_directory)


def run_dataset(dataset: Dataset, **options: Any) -> JobOutput:
    """Runs one job on `dataset` in a temporary directory."""
    with TemporaryDirectory() as directory:
        dataset.write_sites(Path(directory, "input"))
        defaults = {"k": dataset.k, "threads": max(2, get_thread_count())}
        return run_job(Path(directory, "input"), Path(directory, "output"), **(defaults | options))


def read_input(input_directory: Path) -> FloatArray:
    """Returns the rows of all INPUT/<region>/<site>/*.npy files as float32, the type in which sites store them."""
    files = [np.load(path, mmap_mode="r") for path in sorted(input_directory.glob("*/*/*.npy"))]
    if not files:
        raise FileNotFoundError(f"input_directory={input_directory} has no file that matches <region>/<site>/*.npy")
    return np.concatenate(files, dtype=np.float32)
