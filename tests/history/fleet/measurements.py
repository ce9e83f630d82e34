"""Compares a job's arrays and exported labels with the rows of its version list."""

from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from numpy.typing import NDArray

from history.fleet.batches import Batch, Contents, format_day, list_batches, parse_partition_key
from history.operations import Json

Array = NDArray[np.float64]


def make_rows(batches: list[Batch]) -> Array:
    return np.concatenate([batch.make_rows() for batch in batches], dtype=np.float64)


def find_nearest(points: Array, candidates: Array) -> tuple[NDArray[np.intp], Array]:
    """Returns the index of each point's nearest candidate, and its distance."""
    transposed = candidates.T.astype(np.float32)
    half_norms = np.sum(transposed**2, axis=0) / 2
    blocks = np.array_split(points.astype(np.float32), 1 + len(points) * len(candidates) // 2**22)
    indexes = np.concatenate([np.argmax(block @ transposed - half_norms, axis=1) for block in blocks])
    return indexes, np.linalg.norm(points - candidates[indexes], axis=1)


def measure_coreset(batches: list[Batch], points: Array, weights: Array, centers: Array) -> Json:
    rows = make_rows(batches)
    row_indexes, row_distances = find_nearest(points, rows)
    batch_indexes = np.repeat(np.arange(len(batches)), [batch.row_count for batch in batches])
    cost = np.sum(find_nearest(rows, centers)[1] ** 2)
    coreset_cost = weights @ find_nearest(points, centers)[1] ** 2
    return {
        "row_count": len(rows),
        "weight_sum": float(weights.sum()),
        "cost_error": float(abs(coreset_cost / cost - 1)),
        "max_row_distance": float(row_distances.max()),
        "unsampled_batch_count": len(batches) - len(np.unique(batch_indexes[row_indexes])),
    }


def measure_labels(dataset: str, contents: Contents, centers: Array, output_directory: Path) -> Json:
    """The clusters are far apart, so that rounding decides no label."""
    expected = set()
    for key, serial_numbers in contents.items():
        site, day = parse_partition_key(key)
        for batch in list_batches(dataset, {key: serial_numbers}):
            labels = find_nearest(make_rows([batch]), centers)[0].tolist()
            expected |= {(site, format_day(day), batch.marker + index, label) for index, label in enumerate(labels)}
    columns = pq.read_table(output_directory, columns=["site", "partition", "id", "label"]).to_pydict()
    exported = list(zip(*columns.values(), strict=True))
    return {
        "missing_label_count": len(expected.difference(exported)),
        "surplus_label_count": len(exported) - len(expected.intersection(exported)),
    }
