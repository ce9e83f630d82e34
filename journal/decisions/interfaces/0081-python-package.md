# Python package

**Local fits call `coreset run`.** Composing a local cluster, ingests and a job in Python would repeat the directory scan
and start one process per site to ingest, at about 65 ms each. `run` lacked two things, which `--supervised` adds:

- Progress without a terminal, as JSON lines.
- Ending with its parent. `PR_SET_PDEATHSIG` follows the parent *thread*, so a cluster started on a worker thread would
  die with that thread, and `atexit` does not run after SIGKILL. The end of a pipe on standard input has neither defect.

**The client uses `http.client`** and reads each body into the final array. It opens one connection per request, which makes
it safe under threads and fork; listing jobs takes 5 to 8 ms on loopback.

**The estimator passes scikit-learn's `check_estimator`** (version 1.9; the array API check is skipped). That takes 50 s,
so it is not part of the tests.

## predict

2 million × 128 rows, k = 200, on 32 cores at a load average of 30 to 70 from other work. Three runs each.

| Version | All rows | One row |
|---|---|---|
| `pairwise_distances_argmin` on float64 batches | 3.4 to 4.4 s | 36 to 52 ms |
| Thread pool, serial BLAS, batches of 2^17 values | 2.8 to 4.0 s | |
| The same, 2^19 | 1.2 to 2.1 s | |
| The same, 2^21 (chosen) | 0.7 to 1.3 s | under 1 ms |
| scikit-learn's `KMeans.predict`, in float32 | 0.25 to 0.28 s | |

The wrong guess was that batches should fit the cache: CPU time was 6 to 8 s at every size, and small batches waited for
the interpreter lock. float32 dot products would be faster, but they mislabel tight clusters far from each other, and
`predict` must agree with the exact `labels_`. It did on all 2 million rows.

## Interfaces, from the installed tarball

Seconds, range of three runs at a load average of 30 to 50. Small is 10,000 × 16 with k = 8; large is the input above.

| Operation | Small | Large |
|---|---|---|
| `coreset run`, 4 sites | 0.29 to 0.31 | 0.90 to 0.97 |
| `fit` on that directory, with labels | 0.30 to 0.35 | 1.2 to 1.3 |
| `fit` on an array, with labels | 0.25 to 0.29 | 1.7 to 2.6 |
| Submit and wait: Python | 0.06 to 0.09 | 0.52 to 0.59 |
| Submit and wait: curl | 0.08 to 0.10 | 0.40 to 0.70 |
| Submit and wait: `coreset submit` | 0.11 to 0.13 | 0.46 to 0.83 |
| Fetch: Python | 0.01 to 0.02 | 0.07 to 0.08 |
| Fetch: `coreset fetch` | 0.07 | 0.14 to 0.17 |
