"""The product's pseudorandom values, for data that is built against them."""

import ctypes
import sys

import numpy as np
from numpy.typing import NDArray
from scipy.linalg import hadamard

from harness.arrays import FloatArray

SKETCH_DIMENSION = 16
INCREMENT = np.uint64(0x9E3779B97F4A7C15)


def _mix_bits(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        values = (values ^ values >> np.uint64(shift)) * np.uint64(factor)
    return values


def _draw_bits(key_parts: list[int], count: int) -> NDArray[np.uint64]:
    """RandomStream of src/base/random.h."""
    key = np.zeros(1, np.uint64)
    for part in key_parts:
        key[:] = _mix_bits(key + INCREMENT + _mix_bits(np.array([part], np.uint64)))
    return _mix_bits(key + np.arange(1, count + 1, dtype=np.uint64) * INCREMENT)


def compute_sketch_basis(dimension: int, projection_seed: int) -> FloatArray:
    """Returns orthonormal rows that span the projection of src/kernels/sketch/projection.cc."""
    uniforms = (_draw_bits([projection_seed, dimension], SKETCH_DIMENSION * dimension * 12) >> np.uint64(11)) * 2.0**-53
    return np.linalg.qr((uniforms.reshape(SKETCH_DIMENSION, dimension, 12).sum(axis=2) - 6).T).Q.T


def compute_version1_axes(dimension: int) -> FloatArray:
    """Returns the fixed axes on which src/migration/version1 quantized. `dimension` is a power of two."""
    signs = np.where(_draw_bits([1, dimension], dimension) & np.uint64(1), 1, -1)
    return np.asarray(hadamard(dimension) * signs / dimension**0.5, np.float32)


def compute_identity_uniforms(rows: FloatArray, site: str, partition: str) -> FloatArray:
    """Returns the sample index's u for distinct float32 `rows` without -0, as in src/sample_index/row_identity.h."""
    hash_bytes = ctypes.CDLL(f"{sys.prefix}/lib/libxxhash.so").XXH3_64bits_withSeed
    hash_bytes.argtypes, hash_bytes.restype = (ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64), ctypes.c_uint64
    partition_key = 0
    for name in (site.encode(), partition.encode()):
        partition_key = hash_bytes(name, len(name), partition_key)
    value_hashes = np.array([hash_bytes(row.tobytes(), row.nbytes, 0) for row in rows], np.uint64)
    return _mix_bits(value_hashes + _mix_bits(np.array([partition_key], np.uint64))) * 2.0**-64
