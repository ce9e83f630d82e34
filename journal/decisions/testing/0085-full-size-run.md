# Running 30 billion rows on separate machines

`docs/scale.md` at commit `9131552` has the figures. This entry has the sizing, and what broke.

## Sizing

Sketches and job state take 76 bytes a row, or 2.3 TB. A machine had 25.6 GB free on its main volume, so 100 machines
with 300M rows each just fit. Eight sites a machine keeps one core per site, but the largest site with the seven smallest
still has 346M rows, so the four fullest machines kept two sites on a second volume. Balancing by rows alone would have
put nine or ten sites on some machines.

The 41-machine run was the rehearsal. It also ran one 149M-row site, which took 103 CPU seconds for `seed` and `count`.
From that I predicted 135 s for the job. It took 118 s, on another machine and a later commit.

## What broke

| Finding | Cause | Change |
|---|---|---|
| With 800 ingests at once, some failed with exit status 5 on 41 of 99 machines | Each ingest kept an idle connection while it read rows, and the coordinator accepts 512. The rehearsal ran only 148 at once, and `coreset run` shares one client | `ingest` closes its connection after each request. All 800 then succeeded. A higher limit would only have moved the failure |
| Estimated 261 MB between regions and measured 1,214, at k = 20,000 with 400,000 rows; 180 and 777 at k = 50,000 | A reservoir that fits the hardest data's bytes is sent exactly, but the estimate assumed encoded rows | The estimate applies the same rule |
| The estimate used 2M rows/s per site core at any k | Measured: about 130 ns a row at k = 500 and 590 at k = 5,000 | (80 + k/10) ns a row. For `full`, 91 s becomes 103 s, against 118 measured |

The job itself needed no change: byte counts matched the kernels', and the run under faults gave identical files.

## Left as it is

- **Real TCP.** I expected slow start after idle periods to hurt; with BBR the links ran at about 75 to 90% once parts were
  flowing. The last part runs at about half the link's rate, presumably because its connection keeps the bandwidth
  estimate from when three shared the link. Refinement ended later in every run, so I did not try fewer connections. CUBIC
  and a 1,500-byte MTU are untested.
- **Decoding.** The coordinator spends 3.5 s between `refine` and `check` on 4.6 of its 8 cores.
- **The largest site.** `seed` and `count` are 74% of the job at one core per site, and that site is busy throughout, so
  only a faster nearest-seed kernel or more threads help. Sharing the machine's cores gave 55.7 s.
- **Exact reservoirs at large k.** Sending 400,000 rows of d = 1,024 exactly took 162 s of a 236 s job. Encoding them
  would take roughly a fifth of the bytes, but would give up an exact result that fits the budget.
- **Seed traffic.** A tenfold site count adds 24 MB at k = 500, all inside regions. That is the protocol's s·k term.
