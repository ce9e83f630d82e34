"""Accuracy checks, data sets and benchmarks. They use the product only through its command line."""

import os
from pathlib import Path

# OpenBLAS selects its AVX2 kernels on recent AMD processors, which halves the speed of NumPy and FAISS. It reads this
# variable when it loads, so this package must be imported before NumPy.
if "avx512f" in Path("/proc/cpuinfo").read_text():
    os.environ.setdefault("OPENBLAS_CORETYPE", "SkylakeX")
