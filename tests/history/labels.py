"""Exports the labels of `assign` jobs. It runs on the site's host."""

import hashlib
import tempfile
from collections.abc import Collection
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Self

import numpy as np
import pyarrow.parquet as pq
from numpy.typing import NDArray

from history.operations import Json
from history.programs import try_command


@dataclass(frozen=True)
class Labels:
    ids: NDArray[np.int64]
    labels: NDArray[np.int64]
    distances: NDArray[np.float32]

    @classmethod
    def concatenate(cls, parts: Collection[Self]) -> Self:
        return cls(*(np.concatenate([getattr(part, field.name) for part in parts]) for field in fields(cls)))

    def compute_digest(self) -> str:
        return hashlib.sha256(self.ids.tobytes() + self.labels.tobytes() + self.distances.tobytes()).hexdigest()


def try_export_labels(config_path: Path, job_id: str, site: str, holder: str) -> tuple[Json, Labels | None]:
    """Returns the result of `export-labels` and, if it succeeded, the file's columns."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "labels.parquet")
        options = ["--json", "--site", holder, *([] if holder == site else ["--replica-of", site])]
        result = try_command("export-labels", job_id, "--config", config_path, *options, "--output", path)
        if result["exit_status"] != 0:
            return result, None
        table = pq.ParquetFile(path).read(use_threads=False)
        return result, Labels(*(table[name].to_numpy() for name in ("id", "label", "distance")))
