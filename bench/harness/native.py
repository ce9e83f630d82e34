"""Calls the functions of bench/native/row_passes.h, which states their contracts. They release the interpreter lock."""

import ctypes
from collections.abc import Sequence
from ctypes import c_int64, c_void_p
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray
from scipy.sparse import csr_array

from harness.arrays import FloatArray, IndexArray, map_parallel, split_rows
from harness.product import BINARY_DIRECTORY

IMPROVEMENT_TYPE = np.dtype([("center_index", np.int32), ("row_index", np.int32), ("cost", np.float64)])


class _Rows(ctypes.Structure):
    _fields_ = (("values", c_void_p), ("count", c_int64), ("dimension", c_int64))


class _Centers(ctypes.Structure):
    _fields_ = (("values", c_void_p), ("count", c_int64))


class _Moments(ctypes.Structure):
    _fields_ = (("weights", c_void_p), ("residual_sums", c_void_p), ("costs", c_void_p))


class Block(ctypes.Structure):
    _fields_ = (*((name, c_void_p) for name in ("anchor", "row_indexes", "distances", "weights")), ("count", c_int64))

    def __init__(self, anchor: FloatArray, row_indexes: IndexArray, distances: FloatArray, weights: FloatArray) -> None:
        self._arrays = (anchor, row_indexes, distances, weights)  # Owns the memory behind the addresses.
        types = (np.float64, np.int64, np.float64, np.float64)
        super().__init__(*map(_get_address, self._arrays, types), len(row_indexes))


@cache
def _load_library() -> ctypes.CDLL:
    library = ctypes.CDLL(str(BINARY_DIRECTORY / "libharness_native.so"))
    library.add_moments.argtypes = (_Rows, c_void_p, c_int64, _Centers, _Moments)
    library.add_moments.restype = None
    library.find_nearest.argtypes = (_Rows, _Centers, c_void_p, c_void_p, c_void_p)
    library.find_nearest.restype = None
    library.find_improvements.argtypes = library.find_nearest.argtypes
    library.find_improvements.restype = c_int64
    return library


def _get_address(array: NDArray[Any], dtype: DTypeLike) -> int:
    if array.dtype != dtype or not array.flags.c_contiguous:
        raise TypeError(f"array has dtype={array.dtype} and strides={array.strides}, expected contiguous {dtype}")
    return array.ctypes.data


def _describe_operands(rows: FloatArray, centers: FloatArray) -> tuple[_Rows, _Centers]:
    if not len(centers) or centers.shape[1] != rows.shape[1] or not np.isfinite(centers).all():
        raise ValueError(f"centers have shape={centers.shape}, expected finite rows of dimension={rows.shape[1]}")
    return _Rows(_get_address(rows, np.float32), *rows.shape), _Centers(_get_address(centers, np.float64), len(centers))


def compute_moments(rows: FloatArray, blocks: Sequence[Block], centers: FloatArray) -> list[FloatArray]:
    """Returns the weights, residual sums and costs of `centers`."""
    moments: list[FloatArray] = [np.zeros(len(centers)), np.zeros(centers.shape), np.zeros(len(centers))]
    rows_view, centers_view = _describe_operands(rows, centers)
    moments_view = _Moments(*(_get_address(array, np.float64) for array in moments))
    _load_library().add_moments(rows_view, (Block * len(blocks))(*blocks), len(blocks), centers_view, moments_view)
    return moments


def find_nearest(rows: FloatArray, centers: FloatArray) -> tuple[IndexArray, FloatArray]:
    """Returns each row's nearest center and its squared distance."""
    origin, labels, costs = np.median(centers, axis=0), np.empty(len(rows), np.int64), np.empty(len(rows))

    def search_block(block: slice) -> None:
        addresses = (array.ctypes.data for array in (origin, labels[block], costs[block]))
        _load_library().find_nearest(*_describe_operands(rows[block], centers), *addresses)

    list(map_parallel(search_block, split_rows(len(rows), 128)))
    return labels, costs


def find_improvements(rows: FloatArray, costs: FloatArray, centers: FloatArray) -> csr_array:
    """Returns the (center, row) matrix of those squared distances that are below the row's cost, zeros included."""
    origin = np.median(centers, axis=0)

    def search_block(block: slice) -> NDArray[np.void]:
        buffer = np.empty((block.stop - block.start) * len(centers), IMPROVEMENT_TYPE)
        addresses = origin.ctypes.data, _get_address(costs[block], np.float64), buffer.ctypes.data
        count = _load_library().find_improvements(*_describe_operands(rows[block], centers), *addresses)
        buffer["row_index"][:count] += block.start
        return buffer[:count].copy()

    found = np.concatenate(list(map_parallel(search_block, split_rows(len(rows), max(128, len(centers))))))
    return csr_array((found["cost"], (found["center_index"], found["row_index"])), (len(centers), len(rows)))
