"""Applies a model to new rows, without a cluster."""

import json
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coreset import _native
from coreset.documents import ReaderOptions
from coreset.errors import InvalidArgumentError
from coreset.local_run import check_paths_exist, read_label_columns
from coreset.memory_input import Chunk, MemoryInput, concatenate_arrays
from coreset.program import format_flags, format_reader_flags, run_program


class Predictor:
    """Rows in memory are searched in this process, and files by `coreset predict`. Thread-safe."""

    def __init__(self, model: _native.Model) -> None:
        self._native = _native.Predictor(model)
        self._dimension = model.centers.shape[1]

    def has_model(self, model: _native.Model) -> bool:
        return self._native.model == model

    def save_model(self, path: Path) -> None:
        _native.write_model(path, self._native.model)

    def read_chunks(
        self, source: Any, options: ReaderOptions, sample_weight: ArrayLike | None = None
    ) -> Iterator[Chunk]:
        for chunk in MemoryInput(source, options, sample_weight, self._native.model).read_chunks():
            if chunk.rows.shape[1] != self._dimension:
                # scikit-learn's wording, which its estimator checks require.
                raise InvalidArgumentError(
                    f"X has {chunk.rows.shape[1]} features, but CoresetKMeans is expecting {self._dimension} features "
                    "as input"
                )
            yield chunk

    def label_chunks(
        self, chunks: Iterable[Chunk], thread_count: int, *, needs_cost: bool
    ) -> tuple[NDArray[np.int64], float]:
        """Returns the labels, and the weighted cost if it is needed."""
        parts, total_cost = [], 0.0
        for chunk in chunks:
            labels, costs = self._native.find_labels(chunk.rows, chunk.row_indexes, needs_cost, thread_count)
            parts.append(labels)
            if needs_cost:
                total_cost += float(np.nansum(costs if chunk.weights is None else costs * chunk.weights))
        return concatenate_arrays(parts), total_cost

    def compute_distances(
        self, chunks: Iterable[Chunk], thread_count: int
    ) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
        """Returns the distances of the valid rows, and each one's index among all rows."""
        parts, index_parts = [], []
        for chunk in chunks:
            parts.append(self._native.compute_distances(chunk.rows, chunk.row_indexes, thread_count))
            index_parts.append(np.arange(len(chunk.rows)) if chunk.row_indexes is None else chunk.row_indexes)
        return concatenate_arrays(parts), concatenate_arrays(index_parts).astype(np.int64)

    def label_files(
        self, paths: list[str | Path], options: ReaderOptions, thread_count: int, show_progress: bool | None
    ) -> tuple[NDArray[np.int64], float]:
        check_paths_exist(paths)
        with tempfile.TemporaryDirectory(prefix="coreset-") as directory:
            model_path, labels_path = Path(directory, "model.cbor"), Path(directory, "labels.parquet")
            self.save_model(model_path)
            flags = format_flags({"model": model_path, "output": labels_path, "threads": thread_count, "json": True})
            totals = json.loads(run_program("predict", format_reader_flags(options) + flags, paths, show_progress))
            return read_label_columns(labels_path, ["label"])[0], totals["cost"]
