"""Reads arrays, and tables with the Arrow stream interface, in this process."""

import warnings
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from sklearn.utils import check_array

from coreset import _native
from coreset.documents import ReaderOptions
from coreset.errors import InvalidArgumentError
from coreset.input_files import check_is_not_masked, compute_item_errors, export_arrow_stream, is_table
from coreset.program import check_boolean, check_reader_options

CHUNK_VALUE_COUNT = 1 << 22
CSV_OPTIONS = {"delimiter", "decimal_comma", "decimal_point", "allow_multiline_fields", "header"}


class Chunk(NamedTuple):
    """Consecutive valid rows."""

    rows: NDArray[Any]  # C-contiguous float32 or float64.
    ids: NDArray[Any] | None = None
    weights: NDArray[np.float64] | None = None
    row_indexes: NDArray[np.uint64] | None = None  # In a table; skipped rows leave gaps.
    errors: NDArray[np.float32] | None = None  # Source values minus `rows`, if float64 rounds an integer.

    def get_errors(self) -> NDArray[np.float32]:
        return np.zeros(self.rows.shape, np.float32) if self.errors is None else self.errors


def concatenate_arrays(arrays: Sequence[NDArray[Any]]) -> NDArray[Any]:
    return arrays[0] if len(arrays) == 1 else np.concatenate(arrays)


def list_column_names(columns: str | Iterable[object] | None) -> list[str]:
    return [] if columns is None else [columns] if isinstance(columns, str) else [str(name) for name in columns]


def compute_float64_errors(integers: NDArray[Any], rows: NDArray[np.float64]) -> NDArray[np.float32] | None:
    """Returns integers - rows, or None if `rows` is exact."""
    if max(rows.max(), -rows.min()) < 2**53:
        return None
    errors = np.empty(rows.shape, np.float32)
    for index, column in enumerate(integers.T):
        low_bits = column & 0x7FF  # float64 holds the other 53 bits.
        errors[:, index] = (column - low_bits) - rows[:, index] + low_bits
    return errors if errors.any() else None


def convert_array(source: Any) -> Chunk:
    """The values are not checked: the native functions do that on all their threads."""
    check_is_not_masked("X", source)
    rows = check_array(source, dtype=[np.float64, np.float32], ensure_all_finite=False, input_name="X")
    rows = np.require(rows, requirements=["C", "A"])
    values = np.asarray(source)
    if values.dtype.kind in "mM":
        if len(indexes := np.argwhere(np.isnat(values))) > 0:
            raise InvalidArgumentError(
                f"X contains NaT at row_index={indexes[0, 0]}, column_index={indexes[0, 1]}, expected finite values"
            )
        values = values.astype(np.int64)
    errors = compute_float64_errors(values, rows) if values.dtype.kind in "iu" else compute_item_errors(source, rows)
    return Chunk(rows, errors=errors)


def convert_sample_weight(sample_weight: ArrayLike) -> NDArray[np.float64]:
    check_is_not_masked("sample_weight", sample_weight)
    weights = np.asarray(sample_weight, dtype=np.float64, order="C")
    limits = np.finfo(np.float32)
    is_valid = (weights == 0) | ((weights >= limits.tiny) & (weights <= limits.max))
    if not is_valid.all():
        index = is_valid.argmin()
        raise InvalidArgumentError(
            f"sample_weight is {weights.flat[index]} at row_index={index}, expected 0 or 1.2e-38 to 3.4e38"
        )
    return weights


class MemoryInput:
    """A table is read once, by the rules for files. Its features must be those of `model`."""

    def __init__(
        self,
        source: Any,
        options: ReaderOptions,
        sample_weight: ArrayLike | None = None,
        model: _native.Model | None = None,
    ) -> None:
        check_reader_options(options)
        given_options = {name for name, value in options.items() if value is not None}
        if sample_weight is not None and "weight_column" in given_options:
            raise InvalidArgumentError("sample_weight and weight_column are both set, expected at most one")
        self._sample_weight = None if sample_weight is None else convert_sample_weight(sample_weight)
        self._source: Chunk | _native.RowReader
        self.feature_names: list[str] = []
        self.vector_column = self.tensor_layout = ""
        if not is_table(source):
            if table_options := given_options - {"allow_precision_loss"}:
                raise InvalidArgumentError(f"{sorted(table_options)} apply to files and tables, but X is an array")
            self._source = convert_array(source)
            return
        if csv_options := given_options & CSV_OPTIONS:
            raise InvalidArgumentError(f"{sorted(csv_options)} apply to CSV files, but X is a table")
        native_options = _native.ReaderOptions()
        native_options.feature_columns = list_column_names(options.get("feature_columns"))
        if model is not None:
            native_options.default_feature_columns = model.list_feature_columns()
            native_options.model_tensor_layout = model.find_tensor_layout()
        native_options.ignore_columns = list_column_names(options.get("ignore_columns"))
        native_options.id_column = str(options["id_column"]) if "id_column" in given_options else ""
        native_options.weight_column = str(options["weight_column"]) if "weight_column" in given_options else ""
        native_options.skip_invalid_rows = check_boolean("skip_invalid_rows", options.get("skip_invalid_rows"))
        self._source = _native.open_arrow_stream(
            export_arrow_stream(source, *native_options.default_feature_columns[:1]), native_options
        )
        self.feature_names = self._source.feature_names
        self.vector_column = self._source.vector_column
        self.tensor_layout = self._source.tensor_layout

    def read_chunks(self) -> Iterator[Chunk]:
        """Yields at least one chunk, and no empty one."""
        if isinstance(self._source, Chunk):
            row_count = len(self._source.rows)
            self._check_weight_count(row_count)
            weights = None if self._sample_weight is None else np.full(row_count, self._sample_weight)
            yield self._source._replace(weights=weights)
            return
        row_count = 0
        while True:
            rows, ids, weights, row_indexes, errors = self._source.read_rows(CHUNK_VALUE_COUNT)
            if len(rows) == 0:
                break
            if self._sample_weight is not None and self._sample_weight.size > 0:
                weights = self._sample_weight.take(row_indexes.astype(np.int64), mode="clip")
            row_count += len(rows)
            yield Chunk(rows, ids, weights, row_indexes, errors)
        skipped_row_count, cause = self._source.skipped_row_count, self._source.describe_skipped_row()
        self._check_weight_count(row_count + skipped_row_count)
        if row_count == 0:
            raise InvalidArgumentError(f"X has no valid row; {cause}" if cause else "X has row_count=0, expected rows")
        if skipped_row_count > 0:
            warnings.warn(f"skipped {skipped_row_count} invalid rows, such as {cause}", stacklevel=1)

    def read_all(self) -> Chunk:
        chunks = list(self.read_chunks())
        if any(chunk.errors is not None for chunk in chunks):
            chunks = [chunk._replace(errors=chunk.get_errors()) for chunk in chunks]
        members: list[Any] = [
            None if parts[0] is None else concatenate_arrays(parts) for parts in zip(*chunks, strict=True)
        ]
        return Chunk(*members)

    def _check_weight_count(self, row_count: int) -> None:
        if self._sample_weight is not None and self._sample_weight.shape not in {(), (row_count,)}:
            raise InvalidArgumentError(f"sample_weight has shape={self._sample_weight.shape}, expected ({row_count},)")
