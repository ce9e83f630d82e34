# Measuring the headline figures

**Problem.** Timings on the development host vary severalfold with its load, and its AVX-512 cores are not those of the
idle machines available for benchmarks.

**Decision.** `docs/performance.md` compares only runs on one type of idle machine (Zen 3, AVX2), and takes speedups
against the peer's fastest run. That peer took 78 s on one machine and 84 to 85 s on another, so differences under 10%
between machines mean nothing.

| Commit | `nightly` job time, s | Between regions, MB |
|---|---|---|
| `baseline` | 34.16, 29.81, 30.22 | 85.7 |
| `2d8d938`, on another machine | 27.96, 24.55, 24.73 | 63.2 |
| `aca6749`, alternating with `baseline` | 19.24, 19.35, 20.00 | 69.2 |
| `f90194c`, on another machine | 21.65 | 69.5 |

A machine's first run was its slowest in three of these four series.

- **The roofline** assumed AVX-512 VNNI on every host. It now uses 32 products a cycle without it. `count` then ran
  slightly faster than its roofline, so the model's equal split of the scan is not a bound per step.
- **A killed site** first failed the benchmark's check that reported bytes equal the emulator's within 0.1%: 24.27 MB
  against 22.49 MB at a fiftieth of the size. After a fault the report is documented as an upper bound, so with
  `--kill-site-in` the check is that it lies between the emulator's count and the budget.
- **Distributed Lloyd** would take about four minutes an iteration. It ran on a tenth of the rows and sites, which keeps
  the rows per site and the bytes per iteration.

## Algorithm version 3

| Machine | Commit | `nightly` job time, s |
|---|---|---|
| First | `baseline` | 46.26, 31.09, 31.92 |
| First | `b7f4197` | 25.10, 21.02, 20.99 |
| First | Uniform sample and FAISS | 106.42, 98.07, 93.10 |
| Second | `38031b7` | 26.33, 19.48, 19.62 |
| Second | `b7f4197` | 21.56, 19.75, 20.39 |
| Third | `baseline` | 35.60, 31.20, 30.00 |
| Third | `06b3c7b` | 22.50, 21.98, 21.47 |

The first machine waited for its host's CPUs in every round, which slowed the peer most: its FAISS time was 58 to 71 s,
against 43 to 49 s earlier. Speedups therefore still use 78.06 s.
