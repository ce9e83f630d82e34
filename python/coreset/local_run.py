"""One job on a temporary cluster, through `coreset run`."""

import json
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coreset.documents import JobOutput, Report
from coreset.errors import NotFoundError
from coreset.input_files import write_rows
from coreset.program import run_program


@dataclass(frozen=True)
class Assignment:
    labels: NDArray[np.int64]
    ids: NDArray[Any]
    report: Report


@dataclass(frozen=True)
class LocalRun:
    output: JobOutput
    feature_names: list[str]
    assignment: Assignment | None


def is_site_layout(path: Path) -> bool:
    """Returns whether `path` has region directories, unlike a directory of part files."""
    return any(child.is_dir() and not child.name.startswith((".", "_")) for child in path.glob("*"))


def prepare_input(source: list[Path] | NDArray[Any], directory: Path) -> Path:
    """Returns a directory of the layout <region>/<site>/<files>. Anything but such a directory becomes one site."""
    if isinstance(source, list) and len(source) == 1 and is_site_layout(source[0]):
        return source[0]
    site_directory = directory / "local" / "local"
    site_directory.mkdir(parents=True)
    if not isinstance(source, list):
        write_rows(source, site_directory)
        return directory
    for index, path in enumerate(source):
        if not path.exists():
            raise NotFoundError(f"cannot read path={path}: it does not exist")
        # A site reads its files in order of path.
        (site_directory / f"{index:06}-{path.name}").symlink_to(path)
    return directory


def run_local_job(source: list[Path] | NDArray[Any], flags: list[str], show_progress: bool | None) -> LocalRun:
    with tempfile.TemporaryDirectory(prefix="coreset-") as directory:
        output_directory = Path(directory) / "output"
        input_directory = prepare_input(source, Path(directory) / "input")
        run_program("run", [*flags, f"--output-directory={output_directory}"], [input_directory], show_progress)
        report = json.loads((output_directory / "report.json").read_bytes())
        output = JobOutput(
            centers=np.load(output_directory / "centers.npy"),
            coreset_points=np.load(output_directory / "coreset_points.npy"),
            coreset_weights=np.load(output_directory / "coreset_weights.npy"),
            report=report,
        )
        if "--assign" not in flags:
            return LocalRun(output, report["feature_names"], None)
        import pyarrow.parquet as pq

        table = pq.ParquetFile(output_directory / "labels.parquet").read(["id", "label"])
        labels, ids = (np.require(table[name].to_numpy(), requirements="W") for name in ("label", "id"))
        return LocalRun(output, report["feature_names"], Assignment(labels, ids, report["assignment"]))
