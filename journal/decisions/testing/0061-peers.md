# Tuning the FAISS peers

A speed comparison is only worth something against the peer's best setting. conda-forge's FAISS 1.10 is the generic build
(no AVX2 or AVX-512 variant), linked to the OpenMP build of OpenBLAS 0.3.34, so its speed is that of `sgemm` plus a scalar
scan for the minimum.

Nearest of 5,000 centers for 131,072 × 256 rows, 16 threads of a Zen 5 host under other load, best of three:

| Setting | GFLOP/s |
|---|---|
| Defaults, `OPENBLAS_CORETYPE=Haswell` | 276 |
| Other values of `distance_compute_blas_query_bs` and `_database_bs` | 276 to 295 |
| One serial `faiss.knn` call per thread on 2,048 rows, Haswell kernels | 718 to 753 |
| Defaults, SkylakeX kernels | 371 |
| One serial call per thread, SkylakeX kernels | 1,144 to 1,207 |

FAISS alternates a threaded `sgemm` and a threaded scan over each 4,096 × 1,024 tile, and loses two thirds of the machine
between them. The peers therefore call it once per thread, and run the Lloyd loop around it with FAISS's own rule for empty
clusters. At a fifth of `nightly`, the uniform-sample peer's solve took 2.6 s this way and 7.8 s in `faiss.Kmeans`, for
costs of 1.098 and 1.103 times the planted cost. `--openmp` keeps the standard way, since other load penalizes its barriers
more and a quiet host may rank them differently.

Wrong guess: NumPy reported Haswell kernels, and we took that for OpenBLAS misdetecting the processor. It detects it
correctly; the shell exported `OPENBLAS_CORETYPE=Haswell`, and our `setdefault` respected that, which halved the peers'
speed. The harness now sets the variable unconditionally, and the peers print the kernels in use.

The 8-bit rows have an offset and a step per row (3% more bytes). With a range per column, the outliers would set the step
of all rows, which would make the peer less accurate than its users would accept.
