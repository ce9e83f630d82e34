"""Applies a job's centers to new rows, in this process."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import ThreadpoolController

from coreset.documents import Report
from coreset.errors import InvalidArgumentError

# Rows and scores per batch. With smaller batches, the threads spend their time waiting for the interpreter lock.
BATCH_VALUE_COUNT = 1 << 21

Float64Array = NDArray[np.float64]


class Predictor:
    """Computes in float64, relative to the centers' mean, since dot products lose precision far from the origin.

    A skipped zero vector gets the label -1 and NaN as its distances and cost.
    """

    def __init__(self, centers: NDArray[np.float32], report: Report, thread_count: int | None) -> None:
        self._feature_mean = None if report["feature_mean"] is None else np.array(report["feature_mean"])
        self._feature_scale = np.array(report["feature_scale"] or 1.0)
        self._is_cosine = report["parameters"]["metric"] == "cosine"
        self._skips_zero_vectors = report["parameters"]["skip_zero_vectors"]
        self._origin = centers.mean(axis=0, dtype=np.float64)
        self._centers = centers - self._origin
        self._half_squared_norms = np.square(self._centers).sum(axis=1) / 2
        self._thread_count = thread_count or os.cpu_count()

    def compute_labels(self, rows: NDArray[Any]) -> NDArray[np.int64]:
        return self._map_batches(rows, self._find_labels)

    def compute_costs(self, rows: NDArray[Any]) -> Float64Array:
        def compute_batch(batch: Float64Array) -> Float64Array:
            costs: Float64Array = np.square(batch - self._centers[self._find_labels(batch)]).sum(axis=1)
            return costs / 2 if self._is_cosine else costs

        return self._map_batches(rows, compute_batch)

    def compute_distances(self, rows: NDArray[Any]) -> Float64Array:
        def compute_batch(batch: Float64Array) -> Float64Array:
            half_squares = np.maximum(np.square(batch).sum(axis=1, keepdims=True) / 2 - self._compute_scores(batch), 0)
            distances: Float64Array = half_squares if self._is_cosine else np.sqrt(2 * half_squares)
            return distances

        return self._map_batches(rows, compute_batch)

    def _compute_scores(self, batch: Float64Array) -> Float64Array:
        scores: Float64Array = batch @ self._centers.T
        scores -= self._half_squared_norms
        return scores

    def _find_labels(self, batch: Float64Array) -> NDArray[np.int64]:
        return np.where(np.isnan(batch[:, 0]), -1, self._compute_scores(batch).argmax(axis=1))

    def _transform_rows(self, rows: NDArray[Any], first_row_index: int) -> Float64Array:
        batch = rows.astype(np.float64)
        if self._feature_mean is not None:
            batch -= self._feature_mean
            batch /= self._feature_scale
        if self._is_cosine:
            norms = np.linalg.norm(batch, axis=1, keepdims=True)
            if not self._skips_zero_vectors and not norms.all():
                raise InvalidArgumentError(
                    f"row_index={first_row_index + norms.argmin()} is a zero vector, which has no cosine distance; "
                    "remove it, or fit with skip_zero_vectors=True"
                )
            batch /= np.where(norms == 0, np.nan, norms)
        batch -= self._origin
        return batch

    def _map_batches(self, rows: NDArray[Any], compute_batch: Callable[[Float64Array], NDArray[Any]]) -> NDArray[Any]:
        batch_size = max(1, BATCH_VALUE_COUNT // sum(self._centers.shape))

        def process_batch(first: int) -> NDArray[Any]:
            return compute_batch(self._transform_rows(rows[first : first + batch_size], first))

        if len(rows) <= batch_size:
            return process_batch(0)
        # Each thread makes serial BLAS calls. A BLAS built on OpenMP keeps its limit per thread.
        limit_threads = partial(ThreadpoolController().limit, limits=1)
        with limit_threads(), ThreadPoolExecutor(self._thread_count, initializer=limit_threads) as pool:
            return np.concatenate(list(pool.map(process_batch, range(0, len(rows), batch_size))))
