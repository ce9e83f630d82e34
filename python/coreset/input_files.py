"""Turns paths, arrays and data frames into files for the `coreset` program."""

import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Protocol, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from coreset.documents import StrPath
from coreset.errors import InvalidArgumentError


class ArrowStream(Protocol):
    """A pandas or Polars data frame, or an Arrow table."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


RowSource: TypeAlias = StrPath | Sequence[StrPath] | Iterator[Path] | ArrowStream | ArrayLike


def list_paths(source: object) -> list[Path] | None:
    """Returns the absolute paths that `source` names, or None if it holds rows."""
    if isinstance(source, Iterator):
        source = list(source)
        if not source or not all(isinstance(item, str | os.PathLike) for item in source):
            raise InvalidArgumentError("the iterator yields no path, expected input files; pass rows as an array")
        # Path.glob yields files in an order that varies, and the row order affects the result.
        source = sorted(source)
    items = [source] if isinstance(source, str | os.PathLike) else source
    if not isinstance(items, Sequence) or not items or not all(isinstance(item, str | os.PathLike) for item in items):
        return None
    return [Path(item).expanduser().absolute() for item in items]


def write_rows(rows: Any, directory: Path) -> Path:
    """Keeps the data types, so that the program can check that float32 resolves the values."""
    if hasattr(rows, "__arrow_c_stream__"):
        import pyarrow as pa
        import pyarrow.parquet as pq

        try:
            table = pa.table(rows)
        except pa.ArrowException as error:
            raise InvalidArgumentError(
                f"cannot convert type={type(rows).__name__} to an Arrow table: {error}"
            ) from None
        pq.write_table(table, directory / "table.parquet", compression="none", use_dictionary=False)
        return directory / "table.parquet"
    if np.ma.is_masked(rows):
        raise InvalidArgumentError(f"the array has masked_count={np.sum(rows.mask)}, expected 0")
    array = np.asarray(rows)
    if array.ndim != 2 or array.dtype.kind not in "biuf":
        raise InvalidArgumentError(
            f"the rows have shape={array.shape} and dtype={array.dtype}, expected a dense 2-D array of real numbers"
        )
    np.save(directory / "array.npy", array)
    return directory / "array.npy"
