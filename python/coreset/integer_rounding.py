"""Checks the effect of converting integers above 2^53 to float64, as a fit on an array or a table does."""

import numpy as np

from coreset import _native
from coreset.documents import Report
from coreset.errors import InvalidArgumentError
from coreset.memory_input import Chunk


def check_integer_rounding(chunk: Chunk, report: Report) -> None:
    """Raises InvalidArgumentError if `chunk.errors` can change the cost in `report` by more than a job allows."""
    parameters, scales, cost = report["parameters"], report["feature_scale"] or [], report["estimated_cost"]
    is_cosine = parameters["metric"] == "cosine"
    if chunk.errors is None or (is_cosine and not scales):  # Rounding turns a raw vector by at most 2^-53.
        return
    if is_cosine:
        # A cosine distance is half a squared one, and the mean squared length of standardized rows is their dimension.
        cost *= 2 * len(scales)
    weights = np.ones(len(chunk.rows)) if chunk.weights is None else chunk.weights
    is_used = weights > 0
    weights, rows, errors = weights[is_used], chunk.rows[is_used], chunk.errors[is_used].astype(np.float64)
    if cost == 0:
        # Prediction rounds the same values in the same way, so only values that merge matter.
        column_errors = np.array([len(np.unique(pair)) - len(np.unique(pair.real)) for pair in (rows + 1j * errors).T])
    else:
        column_errors = weights @ np.square((errors - np.average(errors, axis=0, weights=weights)) / (scales or 1))
    if not _native.is_cost_resolved(float(column_errors.sum()), cost, parameters["epsilon"] / 2):
        column_index = int(column_errors.argmax())
        column = f'"{report["feature_names"][column_index]}"' if report["feature_names"] else column_index
        raise InvalidArgumentError(
            f"cannot cluster with k={parameters['k']}: float64 cannot resolve the spread of column {column} within "
            "the clusters; subtract an offset from it, lower k, or pass allow_precision_loss"
        )
