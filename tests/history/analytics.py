"""Recomputes what docs/analytics.md promises with NumPy, in float64."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.spatial.distance import cdist

from history.labels import Labels
from history.operations import Json, Violation

Matrix = NDArray[np.float64]

FLOAT32_TOLERANCE = 1e-5  # Transformed rows and distances are rounded to float32.
FLOAT64_TOLERANCE = 1e-9


@dataclass(frozen=True)
class RowTransform:
    """`mean` and `scale` are None unless the job standardizes."""

    mean: Matrix | None
    scale: Matrix | None
    is_cosine: bool

    @classmethod
    def fit(cls, rows: Matrix, parameters: Json) -> Self:
        is_cosine = parameters.get("metric") == "cosine"
        if parameters.get("standardize"):
            deviations = rows.std(axis=0)
            return cls(rows.mean(axis=0), np.where(deviations > 0, deviations, 1), is_cosine)
        return cls(None, None, is_cosine)

    @classmethod
    def from_report(cls, report: Json) -> Self:
        mean, scale = (report[key] and np.array(report[key]) for key in ("feature_mean", "feature_scale"))
        return cls(mean, scale, report["parameters"]["metric"] == "cosine")

    def standardize_rows(self, rows: Matrix) -> Matrix:
        return rows if self.mean is None or self.scale is None else (rows - self.mean) / self.scale

    def find_usable_rows(self, rows: Matrix) -> NDArray[np.bool_]:
        return np.asarray(self.standardize_rows(rows).any(axis=1) | (not self.is_cosine))

    def apply(self, rows: Matrix) -> Matrix:
        rows = self.standardize_rows(rows)
        return rows / np.linalg.norm(rows, axis=1, keepdims=True) if self.is_cosine else rows

    def convert_to_distances(self, squared_distances: Matrix) -> Matrix:
        """For unit vectors, `1 - cos` is half the squared distance."""
        return squared_distances / 2 if self.is_cosine else np.sqrt(squared_distances)


def compute_squared_distances(points: Matrix, centers: Matrix) -> Matrix:
    """Sums squared differences, since dot products of Unix times cancel even in float64."""
    return np.asarray(cdist(points, centers, "sqeuclidean"))


def is_float32(values: Matrix) -> bool:
    return np.array_equal(values, values.astype(np.float32))


def is_close(actual: ArrayLike, expected: ArrayLike, tolerance: float = FLOAT32_TOLERANCE) -> bool:
    return np.shape(actual) == np.shape(expected) and np.allclose(actual, expected, rtol=tolerance, atol=tolerance)


def check_transform(transform: RowTransform, report: Json, centers: Matrix) -> Iterator[Violation]:
    for key, expected in (("feature_mean", transform.mean), ("feature_scale", transform.scale)):
        if not (report[key] is None if expected is None else is_close(report[key], expected, FLOAT64_TOLERANCE)):
            yield Violation("transform", f"{key}={report[key]}, expected {expected}")
    norms = np.linalg.norm(centers, axis=1)
    if transform.is_cosine and not is_close(norms, np.ones(len(centers))):
        yield Violation("transform", f"center norms={norms}, expected 1")


def check_assignment(
    transform: RowTransform, report: Json, rows: Matrix, ids: NDArray[np.int64], centers: Matrix, exported: Labels
) -> Iterator[Violation]:
    """`rows` are not transformed. They, `ids` and `exported` cover all sites, in the same order."""
    if not np.array_equal(exported.ids, ids):
        yield Violation("labels_exact", f"ids={exported.ids}, expected {ids}")
        return
    is_usable = transform.find_usable_rows(rows)
    if not (np.array_equal(exported.labels == -1, ~is_usable) and np.isnan(exported.distances[~is_usable]).all()):
        yield Violation("labels_exact", "expected label=-1 and distance=NaN for exactly the skipped zero vectors")
        return
    rows, labels = transform.apply(rows[is_usable]), exported.labels[is_usable]
    squared_distances = compute_squared_distances(rows, centers)
    minimums = squared_distances.min(axis=1)
    is_transformed = transform.is_cosine or transform.mean is not None
    # docs/architecture.md counts nearly equal distances to centers between float32 values as ties.
    tolerance = FLOAT32_TOLERANCE if is_transformed or not is_float32(centers) else FLOAT64_TOLERANCE
    if not is_close(squared_distances[np.arange(len(rows)), labels], minimums, tolerance):
        mismatch_count = np.count_nonzero(labels != squared_distances.argmin(axis=1))
        yield Violation("labels_exact", f"row_count={mismatch_count} rows lack the label of their nearest center")
    distances = transform.convert_to_distances(minimums)
    if not is_close(exported.distances[is_usable], distances):
        yield Violation("labels_exact", "the exported distances differ from those to the nearest centers")
    if report["cluster_sizes"] != (sizes := np.bincount(labels, minlength=len(centers)).tolist()):
        yield Violation("assign_totals", f"cluster_sizes={report['cluster_sizes']}, expected {sizes}")
    cost = (distances if transform.is_cosine else minimums).sum()
    if not is_close(report["exact_cost"], cost):
        yield Violation("assign_totals", f"exact_cost={report['exact_cost']}, expected {cost}")


def check_drift(
    transform: RowTransform, report: Json, rows: Matrix, centers: Matrix, earlier_report: Json, earlier_centers: Matrix
) -> Iterator[Violation]:
    """`rows` are in the units of `centers`."""
    drift = report["drift"]
    if drift["previous_cluster_sizes"] != earlier_report["cluster_sizes"]:
        sizes = drift["previous_cluster_sizes"]
        yield Violation("drift", f"previous_cluster_sizes={sizes}, expected {earlier_report['cluster_sizes']}")
    if transform.mean is not None:
        if transform.is_cosine:
            return  # A direction in the earlier job's units has no unique counterpart in this job's.
        earlier_centers = earlier_centers * earlier_report["feature_scale"] + earlier_report["feature_mean"]
    squared_distances = compute_squared_distances(transform.apply(earlier_centers), centers)
    if not is_close(drift["distances"], distances := transform.convert_to_distances(squared_distances.diagonal())):
        yield Violation("drift", f"distances={drift['distances']}, expected {distances}")
    earlier_labels = compute_squared_distances(rows, transform.apply(earlier_centers)).argmin(axis=1)
    overlaps = np.zeros((len(earlier_centers), len(centers)))
    np.add.at(overlaps, (earlier_labels, compute_squared_distances(rows, centers).argmin(axis=1)), 1)
    # The job sees a sample, so only overlaps far from a tie are checked.
    for earlier_id, counts in enumerate(overlaps):
        label = counts.argmax()
        is_clear = counts[label] > 0.9 * max(counts.sum(), overlaps[:, label].sum())
        is_listed = earlier_id in drift["relocated_ids"]
        if is_clear and label != earlier_id:
            yield Violation("stable_ids", f"the rows of earlier id={earlier_id} have id={label}")
        elif not is_listed and counts[earlier_id] < 0.1 * counts[label]:
            yield Violation("drift", f"relocated_ids={drift['relocated_ids']} lacks id={earlier_id}")
        elif is_listed and is_clear and drift["distances"][earlier_id] == 0 and not report["segment_warning"]:
            yield Violation("drift", f"relocated_ids={drift['relocated_ids']} has the unchanged id={earlier_id}")
