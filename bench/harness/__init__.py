"""Accuracy checks, data sets and benchmarks. They use the product only through its command line."""

import os
from pathlib import Path

# NumPy and FAISS must get OpenBLAS's AVX-512 kernels even if the caller's environment selects slower ones. OpenBLAS
# reads this variable when it loads, so this package must be imported before NumPy.
if "avx512f" in Path("/proc/cpuinfo").read_text():
    os.environ["OPENBLAS_CORETYPE"] = "SkylakeX"
