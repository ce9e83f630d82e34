"""Accuracy checks, data sets and benchmarks. They use the product only through its command line."""

import ctypes
import os
from pathlib import Path

# OpenBLAS selects its AVX2 kernels on recent AMD processors, which halves the speed of NumPy and FAISS. It reads this
# variable when it loads, so this package must be imported before NumPy.
if "avx512f" in Path("/proc/cpuinfo").read_text():
    os.environ.setdefault("OPENBLAS_CORETYPE", "SkylakeX")

# By default glibc returns each block's temporary arrays to the kernel, and the page faults take 40% of the CPU time.
_M_TOP_PAD, _M_MMAP_THRESHOLD = -2, -3
ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, 32 * 2**20)
ctypes.CDLL(None).mallopt(_M_TOP_PAD, 64 * 2**20)
