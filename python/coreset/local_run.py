"""One job on a temporary cluster, through `coreset run`."""

import json
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coreset import _native
from coreset.documents import JobOutput, Report
from coreset.errors import NotFoundError
from coreset.input_files import write_rows
from coreset.program import run_program

BATCH_VALUE_COUNT = 1 << 20


@dataclass(frozen=True)
class Assignment:
    labels: NDArray[np.int64]
    ids: NDArray[Any]
    report: Report


@dataclass(frozen=True)
class LocalRun:
    output: JobOutput
    assignment: Assignment | None


def check_paths_exist(paths: list[str | Path]) -> None:
    for path in paths:
        if isinstance(path, Path) and not path.exists():
            raise NotFoundError(f"cannot read path={path}: it does not exist")


def read_label_columns(path: Path, names: list[str]) -> list[NDArray[Any]]:
    import pyarrow.parquet as pq

    table = pq.ParquetFile(path).read(names)
    return [np.require(table[name].to_numpy(), requirements="W") for name in names]


def write_weighted_rows(rows: NDArray[Any], weights: NDArray[np.float64], directory: Path) -> Path:
    import pyarrow as pa

    table = pa.table({"vector": pa.FixedSizeListArray.from_arrays(rows.ravel(), rows.shape[1]), "weight": weights})
    return write_rows(table.to_reader(max_chunksize=1 + BATCH_VALUE_COUNT // rows.shape[1]), directory)


def run_local_job(
    source: list[str | Path] | NDArray[Any],
    flags: list[str],
    show_progress: bool | None,
    *,
    weights: NDArray[np.float64] | None = None,
    initial_model: _native.Model | None = None,
) -> LocalRun:
    """`weights` belong to an array as `source`."""
    with tempfile.TemporaryDirectory(prefix="coreset-") as directory:
        output_directory = Path(directory, "output")
        flags = [*flags, f"--output-directory={output_directory}"]
        if isinstance(source, list):
            check_paths_exist(source)
        elif weights is None:
            source = [write_rows(source, Path(directory), "--allow-precision-loss" in flags)]
        else:
            source = [write_weighted_rows(source, weights, Path(directory))]
            flags.append("--weight-column=weight")
        if initial_model is not None:
            _native.write_model(Path(directory, "initial_model.cbor"), initial_model)
            flags.append(f"--initial-centers={directory}/initial_model.cbor")
        run_program("run", flags, source, show_progress)
        report = json.loads((output_directory / "report.json").read_bytes())
        output = JobOutput(
            centers=np.load(output_directory / "centers.npy"),
            coreset_points=np.load(output_directory / "coreset_points.npy"),
            coreset_weights=np.load(output_directory / "coreset_weights.npy"),
            report=report,
        )
        if "--assign" not in flags:
            return LocalRun(output, None)
        labels, ids = read_label_columns(output_directory / "labels.parquet", ["label", "id"])
        return LocalRun(output, Assignment(labels, ids, report["assignment"]))
