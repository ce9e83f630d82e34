"""Applies a job's centers to new rows, in this process."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.spatial.distance import cdist
from sklearn.utils import assert_all_finite
from threadpoolctl import ThreadpoolController

from coreset.documents import Report
from coreset.errors import InvalidArgumentError

# Rows and scores per batch. With smaller batches, the threads spend their time waiting for the interpreter lock.
LABEL_BATCH_VALUE_COUNT = 1 << 23
DISTANCE_BATCH_VALUE_COUNT = 1 << 21  # These batches take fewer calls, and several float64 copies.
# A squared distance below this fraction of the squared norm keeps under 9 digits in a float64 dot product.
MIN_RESOLVED_FRACTION = 1e-7

Float64Array = NDArray[np.float64]


class Predictor:
    """Computes relative to the centers' median, since dot products lose precision far from the origin.

    Results are those of float64. A skipped zero vector gets the label -1 and NaN as its distances and cost. Every
    method raises ValueError if a row is not finite.
    """

    def __init__(self, centers: Float64Array, report: Report, thread_count: int | None) -> None:
        self._feature_mean = None if report["feature_mean"] is None else np.array(report["feature_mean"])
        self._feature_scale = np.array(report["feature_scale"] or 1.0)
        self._is_cosine = report["parameters"]["metric"] == "cosine"
        self._skips_zero_vectors = report["parameters"]["skip_zero_vectors"]
        # A float32 origin keeps the subtraction from float32 rows in float32.
        self._origin: NDArray[np.float32] = np.quantile(centers, 0.5, axis=0, method="lower").astype(np.float32)
        self._centers = centers
        self._center_offsets = self._subtract_origin(centers)
        self._half_squared_norms = np.square(self._center_offsets).sum(axis=1) / 2
        with np.errstate(over="ignore"):
            # Multiplying a row and a trailing 1 by this gives the row's scores.
            self._score_matrix = np.vstack([self._center_offsets.T, -self._half_squared_norms]).astype(np.float32)
        self._thread_count = thread_count or os.cpu_count()

    def compute_labels(self, rows: NDArray[Any]) -> NDArray[np.int64]:
        return self._map_batches(rows, self._find_labels, LABEL_BATCH_VALUE_COUNT)

    def compute_costs(self, rows: NDArray[Any]) -> Float64Array:
        def compute_batch(batch: NDArray[Any]) -> Float64Array:
            costs = self._compute_squares(batch, self._find_labels(batch))
            return costs / 2 if self._is_cosine else costs

        return self._map_batches(rows, compute_batch, LABEL_BATCH_VALUE_COUNT)

    def compute_distances(self, rows: NDArray[Any]) -> Float64Array:
        def compute_batch(batch: NDArray[Any]) -> Float64Array:
            half_squares = self._compute_half_squares(batch)
            distances: Float64Array = half_squares if self._is_cosine else np.sqrt(2 * half_squares)
            return distances

        return self._map_batches(rows, compute_batch, DISTANCE_BATCH_VALUE_COUNT)

    def _subtract_origin(self, batch: NDArray[Any]) -> Float64Array:
        offsets: Float64Array = np.subtract(batch, self._origin, dtype=np.float64)
        return offsets

    def _compute_squares(self, batch: NDArray[Any], labels: NDArray[np.int64]) -> Float64Array:
        """Returns each row's squared distance to the center that `labels` gives it."""
        differences = np.subtract(batch, self._centers[labels], dtype=np.float64)
        squares: Float64Array = np.einsum("ij,ij->i", differences, differences)
        return squares

    def _compute_half_squares(self, batch: NDArray[Any]) -> Float64Array:
        """Returns half of each squared distance. Where dot products cancel, it is computed from differences."""
        offsets = self._subtract_origin(batch)
        half_norms = np.square(offsets).sum(axis=1) / 2
        half_squares: Float64Array = self._half_squared_norms - offsets @ self._center_offsets.T
        half_squares += half_norms[:, None]
        limits = MIN_RESOLVED_FRACTION * half_norms
        row_indexes = np.flatnonzero(half_squares.min(axis=1) < limits)
        has_cancelled = half_squares[row_indexes] < limits[row_indexes, None]
        labels = has_cancelled.argmax(axis=1)
        half_squares[row_indexes, labels] = self._compute_squares(batch[row_indexes], labels) / 2
        # cdist is several times slower than a matrix product, so it gets only the rows near several centers.
        row_indexes = row_indexes[has_cancelled.sum(axis=1) > 1]
        half_squares[row_indexes] = cdist(batch[row_indexes], self._centers, "sqeuclidean") / 2
        return half_squares

    def _find_labels(self, batch: NDArray[Any]) -> NDArray[np.int64]:
        labels, is_certain = self._estimate_labels(batch)
        half_squares = self._compute_half_squares(batch[~is_certain])
        labels[~is_certain] = np.where(np.isnan(half_squares[:, 0]), -1, half_squares.argmin(axis=1))
        return labels

    def _estimate_labels(self, batch: NDArray[Any]) -> tuple[NDArray[np.int64], NDArray[np.bool_]]:
        """Returns the best center by float32 scores, and whether its lead exceeds their rounding errors."""
        row_count, dimension = batch.shape
        row_indexes = np.arange(row_count)
        extended_offsets = np.empty((row_count, dimension + 1), np.float32)
        extended_offsets[:, dimension] = 1
        # Overflow leaves an infinite margin or a NaN lead, so the label is uncertain.
        with np.errstate(all="ignore"):
            offsets = np.subtract(batch, self._origin, out=extended_offsets[:, :dimension])
            scores = extended_offsets @ self._score_matrix
            labels = scores.argmax(axis=1)
            leads = scores[row_indexes, labels]
            scores[row_indexes, labels] = -np.inf
            leads -= scores[row_indexes, scores.argmax(axis=1)]
            # The nearest center is within this radius of the origin, so its score's terms sum to at most its square.
            radii = 2 * np.sqrt(np.einsum("ij,ij->i", offsets, offsets)) + np.sqrt(-2 * self._score_matrix[-1, labels])
            return labels, leads > (dimension + 8) * (2.0**-23 * np.square(radii) + 2.0**-120)

    def _transform_rows(self, batch: NDArray[Any], first_row_index: int) -> NDArray[Any]:
        assert_all_finite(batch, input_name="X")
        if self._feature_mean is not None:
            batch = batch - self._feature_mean
            batch /= self._feature_scale
        if self._is_cosine:
            batch = batch.astype(np.float64, copy=False)
            norms = np.linalg.norm(batch, axis=1, keepdims=True)
            if not self._skips_zero_vectors and not norms.all():
                raise InvalidArgumentError(
                    f"row_index={first_row_index + norms.argmin()} is a zero vector, which has no cosine distance; "
                    "remove it, or fit with skip_zero_vectors=True"
                )
            batch = batch / np.where(norms == 0, np.nan, norms)
        return batch

    def _map_batches(
        self, rows: NDArray[Any], compute_batch: Callable[[NDArray[Any]], NDArray[Any]], value_count: int
    ) -> NDArray[Any]:
        batch_size = max(1, value_count // sum(self._centers.shape))

        def process_batch(first: int) -> NDArray[Any]:
            return compute_batch(self._transform_rows(rows[first : first + batch_size], first))

        if len(rows) <= batch_size:
            return process_batch(0)
        # Each thread makes serial BLAS calls. A BLAS built on OpenMP keeps its limit per thread.
        limit_threads = partial(ThreadpoolController().limit, limits=1)
        with limit_threads(), ThreadPoolExecutor(self._thread_count, initializer=limit_threads) as pool:
            return np.concatenate(list(pool.map(process_batch, range(0, len(rows), batch_size))))
