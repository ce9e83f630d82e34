# 0370: Measurements of the redesign on one host

Two idle virtual machines with 32 AMD EPYC cores and no AVX-512; the second reports Zen 3. There were no warm-up runs, and no run
is omitted. Every run of `bench/nightly` and `bench/nights` passed its checks. `docs/performance.md` has the method.

**Result.** Against the release (`9131552`), which treats every night as a first night, an ordinary night of `nightly` is 2.1 times as
fast (1.7 with ingest) and sends a ninth of the bytes between regions. **The first night is slower:** by 8% on thin links, by 13% with
ingest, and by 17% at 1 Gbit/s. `coreset` starts at 7.4 to 8.0 s; the release's starts at 5.0 to 6.2 s and includes its anchors.

## Machine 1: `baseline`, alternating with `19d8d76` and the peer

| `bench/nightly` | Job, s | Ingest, s | Between regions, MB | Cost |
|---|---|---|---|---|
| `baseline` (`50c8924`) | 34.91, 32.04, 29.96 | 6.22, 4.07, 3.77 | 85.7 | 0.9100 |
| `19d8d76` | 23.00, 23.39, 21.85 | 5.19, 5.64, 5.07 | 97.4 | 0.9033 |

| `bench/peers uniform-sample` | Job, s | Coding, links, FAISS, s | Between regions, MB | Cost |
|---|---|---|---|---|
| `nightly` | 80.46 | 1.35, 33.97, 45.14 | 253.44 | 1.0687 |
| `embeddings` | 84.86 | 1.42, 33.97, 49.46 | 253.44 | 0.9160 |
| `nightly`, ordinary night | 4.02 | 0.05, 1.39, 2.59 | 9.08 | 1.0650 |
| `embeddings`, ordinary night | 3.68 | 0.04, 1.39, 2.25 | 9.08 | 0.9155 |

The peer has no rewritten night. With a warm start and one iteration, its phases on `embeddings` add up to 37.6 s, against our 41.9 s.

## Machine 2: the release, alternating with `dced823`

| `bench/nightly` | Job, s | Ingest, s | Between regions, MB | All links, MB | Coordinator, relay, MiB |
|---|---|---|---|---|---|
| Release | 23.16, 21.67, 21.56 | 5.47, 3.77, 3.61 | 110.3 | 1,425 | 2,536, 1,747 |
| Release, 1 Gbit/s | 12.11, 11.82 | 3.73, 3.64 | 110.3 | 1,425 | 2,872, 1,748 |
| `dced823`, as all below | 23.42, 24.25, 23.38 | 5.36, 5.27, 5.49 | 100.4 | 1,611 | 1,195, 1,949 |
| 1 Gbit/s | 14.29, 13.69 | 5.46, 5.52 | 99.9 | 1,611 | 1,168, 1,946 |
| ε = 0.1 | 18.82 | 5.07 | 53.2 | 1,506 | 1,142, 1,941 |
| `embeddings` | 45.08 | 5.11 | 249.6 | 2,309 | 1,239, 2,573 |
| Site killed 1.0 s into `sample` | 23.05 | 5.18 | 100.3 | 1,612 | 1,202, 1,937 |
| Site, 7.6 s into `coreset` | 22.85 | 5.16 | 100.3 | 1,611 | 1,202, 1,942 |
| Relay, 2.3 s into `anchors` | 25.46 | 5.16 | 101.5 | 2,346 | 1,196, 1,941 |
| Relay, 11.5 s into `coreset` | 24.73 | 4.98 | 102.7 | 1,928 | 1,184, 1,943 |
| Coordinator, 13.0 s into `coreset` | 25.26 | 5.18 | 107.6 | 1,620 | 835, 1,938 |
| Coordinator, 1.5 s into `refine` | 25.96 | 5.17 | 107.1 | 1,619 | 793, 1,937 |

The moments of the crashes were chosen from the step times, not by a search. The published budget is 878 MB between regions and
4.42 GB on all links; 316 MB and 3.12 GB at ε = 0.1. The release's cost is 0.9042, and that of `dced823` is 0.9037. At ε = 0.1,
commit `06b3c7b` took 11.84 s in an earlier series.

`solve` ends anywhere from 16.5 to 20.5 s in runs with one digest. When it ends late, `refine` outlasts the transfer, as in the run of
24.25 s. I did not find the cause.

`bench/nights`, once per workload; cells are `nightly` / `embeddings`:

| Night | Job, s | Ingest, s | Between regions, MB | Reused rows, % | Cost | Changed labels, % | Relay, MiB |
|---|---|---|---|---|---|---|---|
| 1, first | 23.82 / 45.53 | 7.15 / 8.22 | 100.30 / 249.54 | 0 / 0 | 0.9039 / 0.9132 | | 1,945 / 2,573 |
| 2, ordinary | 10.83 / 14.69 | 4.12 / 4.27 | 20.39 / 35.74 | 86.9 / 89.7 | 0.9036 / 0.9130 | 0.118 / 0.354 | 1,897 / 2,521 |
| 3 | 10.37 / 13.72 | 3.97 / 4.16 | 12.22 / 16.48 | 95.3 / 96.2 | 0.9035 / 0.9127 | 0.025 / 0.248 | 1,914 / 2,517 |
| 4 | 10.54 / 13.26 | 4.05 / 4.11 | 12.12 / 16.97 | 95.2 / 96.0 | 0.9034 / 0.9126 | 0.031 / 0.093 | 1,933 / 2,535 |
| 5 | 10.37 / 12.87 | 4.10 / 4.06 | 12.08 / 16.46 | 95.3 / 96.2 | 0.9036 / 0.9126 | 0.021 / 0.038 | 1,913 / 2,538 |
| 6 | 10.50 / 13.10 | 4.20 / 4.02 | 12.11 / 16.37 | 95.4 / 96.2 | 0.9035 / 0.9126 | 0.041 / 0.022 | 1,919 / 2,551 |
| 7 | 10.33 / 12.85 | 4.28 / 3.88 | 12.31 / 16.41 | 95.1 / 96.2 | 0.9036 / 0.9127 | 0.027 / 0.019 | 1,934 / 2,550 |
| 8, quarter | 12.32 / 17.87 | 5.35 / 5.21 | 33.19 / 67.42 | 72.3 / 74.6 | 0.9051 / 0.9127 | 0.151 / 0.037 | 1,932 / 2,550 |
| 9, upsert | 12.15 / 13.38 | 8.53 / 8.36 | 20.90 / 32.56 | 86.0 / 89.4 | 0.9047 / 0.9123 | 0.086 / 0.077 | 1,943 / 2,565 |
| 10, rewritten | 22.51 / 41.86 | 8.37 / 8.03 | 94.49 / 241.51 | 0 / 0 | 0.9075 / 0.9116 | 1.324 / 0.079 | 1,961 / 2,631 |

`bench/site`, once: 50.92 site CPU seconds until the end of `count` and 73.03 in all; ingest of 2.69 GB per CPU second in place, 1.52 copied.

`bench/analytics`, once, on 4M x 256 `nightly` rows with k = 5,000. `assign` labels 100,553 rows per CPU second, and FAISS 29,745.

| | Cold job | Warm start | Standardize | Cosine | Recluster, k/5 | Assign |
|---|---|---|---|---|---|---|
| Wall time, s | 12.33 | 5.29 | 12.30 | 14.97 | 6.48 | 1.67 |
| Site CPU, s | 39.55 | 39.26 | 41.88 | 47.18 | 0.53 | 39.78 |

**Not run:** `uniform-floor`, the `lloyd` peer, the peer with e-means, the release's `assign`, `assign` on `embeddings`, `bench/contention`,
`bench/solver`, and any commit after `dced823`, including the pacing of ranges (`456b687`).
