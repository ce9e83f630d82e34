"""Array types, and parallel iteration over blocks of rows."""

import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

FloatArray = NDArray[np.floating[Any]]
IndexArray = NDArray[np.integer[Any]]
Item = TypeVar("Item")
Result = TypeVar("Result")


def get_thread_count() -> int:
    """Returns OMP_NUM_THREADS, or the number of usable cores."""
    return int(os.environ.get("OMP_NUM_THREADS", len(os.sched_getaffinity(0))))


@cache
def _get_executor() -> ThreadPoolExecutor:
    # The OpenMP limit is per thread: each worker's BLAS calls are serial.
    return ThreadPoolExecutor(get_thread_count(), initializer=threadpool_limits, initargs=(1, "openmp"))


def map_parallel(function: Callable[[Item], Result], items: Iterable[Item]) -> Iterator[Result]:
    """Yields `function(item)` in the order of `items`. Calls must not nest."""
    return map(function, items) if get_thread_count() == 1 else _get_executor().map(function, items)


def split_rows(row_count: int, row_width: int) -> list[slice]:
    """Returns consecutive blocks of rows that each hold about 2^22 values, and at least 512 rows.

    Smaller blocks fit the cache better, but their threads spend most of the time waiting for the interpreter lock.
    """
    block_size = max(512, 2**22 // row_width)
    return [slice(start, min(start + block_size, row_count)) for start in range(0, row_count, block_size)]


def compute_squared_norms(rows: FloatArray) -> FloatArray:
    norms: FloatArray = np.einsum("ij,ij->i", rows, rows)
    return norms
