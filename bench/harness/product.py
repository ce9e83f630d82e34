"""Runs the `coreset` program and reads its input and output directories."""

import json
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from harness.arrays import FloatArray, get_thread_count
from harness.commands import BINARY_DIRECTORY as BINARY_DIRECTORY
from harness.commands import CommandError as CommandError
from harness.commands import build_command as build_command
from harness.commands import run_command as run_command
from harness.datasets import Dataset

ARRAY_FILE_NAMES = ("coreset_points.npy", "coreset_weights.npy", "centers.npy")
DEFAULT_EPSILON = 0.05


@dataclass(frozen=True)
class JobOutput:
    points: FloatArray
    weights: FloatArray
    centers: FloatArray
    report: dict[str, Any]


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
        return run_job(
            Path(directory, "input"), Path(directory, "output"), **(defaults | options | dataset.job_options)
        )


def read_input(input_directory: Path) -> FloatArray:
    """Returns the rows of all INPUT/<region>/<site>/*.npy files as float32, the type in which sites store them."""
    files = [np.load(path, mmap_mode="r") for path in sorted(input_directory.glob("*/*/*.npy"))]
    if not files:
        raise FileNotFoundError(f"input_directory={input_directory} has no file that matches <region>/<site>/*.npy")
    return np.concatenate(files, dtype=np.float32)
