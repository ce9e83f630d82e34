"""Turns paths, arrays and data frames into files for the `coreset` program."""

import os
import re
import weakref
from collections.abc import Iterator, Sequence, Sized
from contextlib import contextmanager, suppress
from functools import cmp_to_key
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Protocol, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coreset.documents import StrPath
from coreset.errors import InvalidArgumentError


class ArrowStream(Protocol):
    """A table or a stream of pandas, Polars, DuckDB, PyArrow or any other library."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


RowSource: TypeAlias = StrPath | Sequence[StrPath] | Iterator[Path] | ArrowStream | ArrayLike

# The sources from which this package has taken a record batch, by their id().
_consumed_sources: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


def sort_paths(paths: list[StrPath]) -> list[StrPath]:
    """Orders paths as the program orders the files of a directory."""
    from coreset._native import precedes_naturally

    def compare_names(left: str, right: str) -> int:
        return precedes_naturally(right, left) - precedes_naturally(left, right)

    return sorted(paths, key=lambda path: list(map(cmp_to_key(compare_names), Path(path).parts)))


def is_table(source: object) -> bool:
    return hasattr(source, "__arrow_c_stream__")


def open_batch_reader(capsule: object) -> Any:
    import pyarrow as pa

    return pa.RecordBatchReader.from_stream(SimpleNamespace(__arrow_c_stream__=lambda requested_schema=None: capsule))


def mark_as_consumed(source: object) -> None:
    with suppress(TypeError):  # The type has no weak references.
        _consumed_sources[id(source)] = source


def track_consumption(source: Any) -> Any:
    """Returns a reader of a single-pass stream. Refuses one that an earlier call, even a failed one, has read."""
    import pyarrow as pa

    # Of PyArrow's readers, only that of the IPC format counts its batches.
    if id(source) in _consumed_sources or (
        isinstance(source, pa.ipc.RecordBatchStreamReader) and source.stats.num_record_batches > 0
    ):
        raise ValueError("an earlier call has consumed rows of it, and it can be read only once; open it again")
    reader = open_batch_reader(source.__arrow_c_stream__())

    def generate_batches() -> Iterator[Any]:
        mark_as_consumed(source)
        yield from reader

    return pa.RecordBatchReader.from_batches(reader.schema, generate_batches())


def make_rereadable(source: Any) -> Any:
    """Reads a stream that has no length into a table, and returns any other source as it is."""
    if not is_table(source) or isinstance(source, Sized):
        return source
    with translate_arrow_errors(source):
        return open_batch_reader(export_arrow_stream(source)).read_all()


@contextmanager
def translate_arrow_errors(source: object) -> Iterator[None]:
    import pyarrow as pa

    try:
        yield
    except InvalidArgumentError:
        raise
    except (pa.ArrowException, ValueError) as error:
        raise InvalidArgumentError(f"cannot read type={type(source).__name__} as an Arrow stream: {error}") from None


def check_is_not_masked(name: str, values: Any) -> None:
    """A conversion to an ordinary array would drop the mask, and keep the values under it."""
    if np.ma.is_masked(values):
        raise InvalidArgumentError(f"{name} has masked_count={np.sum(values.mask)}, expected 0")


def format_column_name(name: object) -> str:
    """Returns the name that a pandas column has after its conversion to Arrow."""
    if isinstance(name, tuple):
        # A missing level, which is None or NaN, is not quoted.
        return str(tuple(level if repr(level) in {"None", "nan"} else format_column_name(level) for level in name))
    return name.decode() if isinstance(name, bytes) else str(name)


def list_center_columns(centers: Any) -> list[str] | None:
    """Returns the column names of a table of centers. An array has none, and pandas' default names are positions."""
    if not is_table(centers):
        return None
    import pyarrow as pa

    # Looked up on the type, since a frame's attributes include its columns.
    attribute = "column_names" if hasattr(type(centers), "column_names") else "columns"
    if not hasattr(type(centers), attribute):
        value_type = pa.chunked_array(centers).type
        return [field.name for field in value_type] if pa.types.is_struct(value_type) else None
    names = list(getattr(centers, attribute))
    if names == list(range(len(names))):
        return None
    return list(map(format_column_name, names))


def export_arrow_stream(source: Any, default_column_name: str = "vector") -> object:
    """Returns the stream of `source` as a capsule. A single column, such as a Series of vectors, becomes a table."""
    import pyarrow as pa

    with translate_arrow_errors(source):
        # These attributes are looked up on the type, since a frame's attributes include its columns.
        if hasattr(type(source), "dtype") or isinstance(source, pa.ChunkedArray):
            source = pa.table({str(getattr(source, "name", None) or default_column_name): pa.chunked_array(source)})
        elif isinstance(source, Iterator) or hasattr(type(source), "read_next_batch"):
            source = track_consumption(source)
        elif type(source).__name__ == "DuckDBPyRelation":
            # Its stream would continue the result that fetchone() has opened. A derived relation has none.
            source = source.set_alias(source.alias)
        return source.__arrow_c_stream__()


def write_table(source: Any, path: Path, allow_empty: bool) -> Path:
    """Holds one record batch in memory at a time."""
    import pyarrow as pa

    row_count = 0
    with (
        translate_arrow_errors(source),
        open_batch_reader(export_arrow_stream(source)) as reader,
        pa.ipc.new_stream(path, reader.schema) as writer,
    ):
        # PyArrow writes an invalid message for an empty slice of strings.
        for batch in filter(len, reader):
            writer.write_batch(batch)
            row_count += len(batch)
            mark_as_consumed(source)
    # A query has a length, but may draw on a single-pass stream.
    if row_count == 0 and not allow_empty and (id(source) in _consumed_sources or not isinstance(source, Sized)):
        raise InvalidArgumentError(
            f"the stream of type={type(source).__name__} has row_count=0, as it would if it had already been read; "
            "open it again, or pass allow_empty=True if it has no rows"
        )
    return path


def list_paths(source: object) -> list[str | Path] | None:
    """Returns the absolute paths and the URIs that `source` names, or None if it holds rows."""
    if is_table(source):
        return None
    if isinstance(source, Iterator):
        source = list(source)
        if not source or not all(isinstance(item, str | os.PathLike) for item in source):
            raise InvalidArgumentError("the iterator yields no path, expected input files; pass rows as an array")
        # Path.glob yields files in an order that varies, and the row order affects the result.
        source = sort_paths(source)
    items = [source] if isinstance(source, str | os.PathLike) else source
    if not isinstance(items, Sequence) or not items or not all(isinstance(item, str | os.PathLike) for item in items):
        return None
    # Path would collapse the two slashes.
    is_uri = re.compile(r"\w+://").match
    return [item if isinstance(item, str) and is_uri(item) else Path(item).expanduser().absolute() for item in items]


def compute_item_errors(source: Any, rows: NDArray[Any]) -> NDArray[np.float32] | None:
    """Returns source - rows for nested lists or an object array, or None if `rows` holds their integers exactly."""
    if isinstance(source, np.ndarray) and source.dtype != object:
        return None
    is_large = np.isfinite(rows) & (np.abs(rows) >= np.float64(2**53))
    if rows.dtype.kind != "f" or not is_large.any():
        return None
    errors = np.zeros(rows.shape, np.float32)
    errors[is_large] = [
        int(item) - int(value) if isinstance(item, int | np.integer) else 0
        for item, value in zip(np.asarray(source, dtype=object)[is_large], rows[is_large], strict=True)
    ]
    return errors if errors.any() else None


def check_merged_integers(source: Any, array: NDArray[Any]) -> None:
    """Refuses integers that `array` has merged, unless a job's check of their column's float32 errors covers them."""
    errors = compute_item_errors(source, array)
    if errors is None:
        return
    is_valid = (np.abs(array) <= np.finfo(np.float32).max).all(axis=1)  # The program refuses or skips the other rows.
    for index, column in enumerate(array[is_valid].T):
        has_merged_values = len(np.unique(column + 1j * errors[is_valid, index])) > len(np.unique(column))
        if has_merged_values and np.ptp(column - column.astype(np.float32)) == 0:
            raise InvalidArgumentError(
                f"float64 merges distinct integers in column_index={index}; subtract an offset from the column"
            )


def write_rows(rows: Any, directory: Path, allow_precision_loss: bool = False, allow_empty: bool = False) -> Path:
    """Keeps the data types, so that the program can check that float32 resolves the values."""
    if is_table(rows):
        return write_table(rows, directory / "table.arrows", allow_empty)
    check_is_not_masked("the array", rows)
    array = np.asarray(rows)
    if array.ndim != 2 or array.dtype.kind not in "biuf":
        raise InvalidArgumentError(
            f"the rows have shape={array.shape} and dtype={array.dtype}, expected a dense 2-D array of real numbers"
        )
    if not allow_precision_loss:
        check_merged_integers(rows, array)
    np.save(directory / "array.npy", array)
    return directory / "array.npy"
