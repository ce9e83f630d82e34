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
    weights = weights[is_used]
    rounding = []
    for index in range(chunk.rows.shape[1]):
        values, errors = chunk.rows[is_used, index], chunk.errors[is_used, index].astype(np.float64)
        has_merged_values = errors.any() and len(np.unique(values + 1j * errors)) > len(np.unique(values))
        rounding.append(_native.ColumnRounding(weights @ errors, weights @ errors**2, bool(has_merged_values)))
    column_index = _native.find_unresolved_column(rounding, weights.sum(), scales, cost, parameters["epsilon"] / 2)
    if column_index is not None:
        column = f'"{report["feature_names"][column_index]}"' if report["feature_names"] else column_index
        raise InvalidArgumentError(
            f"cannot cluster with k={parameters['k']}: float64 cannot resolve the spread of column {column} within "
            "the clusters; subtract an offset from it, lower k, or pass allow_precision_loss"
        )
