"""Exports the labels of `assign` jobs. It runs on the site's host."""

import hashlib
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from numpy.typing import NDArray

from history.api import ApiClient
from history.operations import HistoryWriter, Json
from history.programs import try_command


@dataclass(frozen=True)
class Labels:
    ids: NDArray[np.int64]
    labels: NDArray[np.int64]
    distances: NDArray[np.float32]

    def compute_digest(self) -> str:
        return hashlib.sha256(self.ids.tobytes() + self.labels.tobytes() + self.distances.tobytes()).hexdigest()


def try_export_labels(config_path: Path, job_id: str, site: str) -> tuple[Json, Labels | None]:
    """Returns the result of `export-labels` and, if it succeeded, the file's columns."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "labels.parquet")
        result = try_command("export-labels", job_id, "--config", config_path, "--site", site, "--output", path)
        if result["exit_status"] != 0:
            return result, None
        table = pq.ParquetFile(path).read(use_threads=False)
        return result, Labels(*(table[name].to_numpy() for name in ("id", "label", "distance")))


def audit_labels(config_path: Path, site: str, history: HistoryWriter) -> None:
    """Tries to export every `assign` job, done or not. Run it after all faults have ended."""
    for job in ApiClient(config_path).list_jobs():
        if job["kind"] == "assign":
            with history.record_operation("export", job_id=job["job_id"], site=site) as result:
                command_result, labels = try_export_labels(config_path, job["job_id"], site)
                result |= command_result | ({"digest": labels.compute_digest()} if labels else {})
