# The first night of `large-k`

The question for separate machines: now that relays read their rows by windows ([2140](../sampling/2140-stored-rows-by-windows.md)), do the nights finish at
k = 65,536 within 8 cores and 32 GiB a machine, and which step keeps the links idle? One host has neither the disk nor the cores.

One run, of the commit that added the windows, on 31 machines with 169 cores and AVX-512 VNNI. Single samples showed up to half of a machine's time as stolen by its host.
The three largest regions had a relay of 8 cores and separate site machines. Each other region had one machine of 4 or 8 cores.

## First night: 5,071 s, 3.1 times its link time

The busiest link carried 4.04 GB, which takes 1,616 s. All regions sent 16.8 GB, of a budget of 68.9. The target is 1.3 times the link time.

| Step | From, to, s | What limits it |
|---|---|---|
| `seed`, `count` | 1 to 58 | |
| `sample` | 58 to 1,040 | The largest relay: 5,550 CPU s, 85% of a profile in the search by rank. Half of the regions had finished at 314 s. The links are idle |
| `anchors` | 1,040 to 1,068 | |
| `coreset` | 1,068 to 2,716 | The busiest link, 96% busy |
| `solve` | 1,068 to 2,180 | The coordinator's cores |
| `refine`, three rounds | 2,180 to about 3,230 | The largest relay: 820 s for the first round's search, then 37 and 35 |
| Calibration's search, and the challenger's baseline | 2,181 to about 4,200 | The coordinator searches 37 million and 10 million rows. The relays are idle after the rounds |
| Exact labels for the next night | About 4,200 to 5,063 | The largest relay. The coordinator is idle for the last minutes |
| `store` | 5,064 to 5,070 | |

| Check, on 100,000 sampled rows | Result |
|---|---|
| Weight sum of 36,979,878 rows | 10⁹, to 10⁻¹⁵ |
| Coreset error on the job's centers, the planted ones, and every tenth of the job's | −0.33%, +0.09% and −0.08%, each ± 0.06% or less; the job's estimate was 0.048 |
| Centers' cost over the planted centers' | 0.9470 ± 0.0005 |
| Gain of moving the centers to their means | 0.07% |

| | `estimate` | Measured |
|---|---|---|
| Time, s | 4,546 | 5,071 |
| Between regions, GB | 16.2 | 16.8 |
| Coordinator's memory, GB | 21.7 | 19.1 |
| Largest relay's memory, GB | 8.6 | 14.0, with about 6 GB of rows; see below. The other relays that I read had 4.6 to 5.7 |

The coordinator's formula counts 14 float64 matrices of the centers, and so covers the solver's 11. CPU time was 24,300 s on the coordinator, 87,600 s on the relays and 5,400 s on the sites.
The job store had 18 GB. Fetching the 151 GB of coreset rows took 727 s, partly during another job.

**My mistake:** `bench/deploy` did not put the relay's directory on the disk that I had prepared. The largest relay kept its first six slices in memory, as it should on a
full disk, until I mounted that disk in its place. `bench/deploy` now does.

## Ordinary night: not finished

It inherited the plan, and I cancelled it after 551 s, in `solve`, when the machines' time ran out. Its times say little: the largest relay fetched five slices again that it had
held in memory, and the fetch above competed for the coordinator. `sample` ended at 268 s and `coreset` at 335 s, with 139 MB on the busiest link. No node was killed.

`coreset estimate --warm-start` gave a first night's 4,540 s. The job's seed was 1, and that command has no `--seed`, so it assumes that no row is reused.

## Changed after the run

None of these was timed at k = 65,536.

| Finding | Change | Measured |
|---|---|---|
| The coordinator had 3,500 threads, 300,000 context switches a second and 45% system time, while all links were busy. Each range that ended woke every task of its link | Only the next task is woken | 3 waits a range instead of 41 to 80, in `link_window_test.cc` |
| The largest relay's cores were 27% idle in `sample`, mostly while two threads searched the sample that checks the search by rank | Eight threads search it | |
| The first round and the calibration searched all rows with proofs | They search by rank from k·d = 2²³ on, as the solver does | See below |

At k = 8,192 and d = 1,024, with 5 million rows in two regions on one machine of 8 cores:

| Search by rank | From the solve's end to the calibration's, s | Cost over the planted centers' | Coreset error on the job's centers |
|---|---|---|---|
| Neither | 63.5 | 0.9495 | −0.08% |
| The first round | 51.5 | 0.9496 | −0.06% |
| Both | 46.6 | 0.9496 | −0.08% |

## Not done

- The exact labels wait for the baseline, although they need only the centers and run on other machines. Together, the two would end about 14 minutes sooner.
- The baseline's search still has proofs.
- 38 calls made no progress for 10 s and were repeated.
- `bench/check-deployment --monitors` takes over 150 s for a job of this length.
