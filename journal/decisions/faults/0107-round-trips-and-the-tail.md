# Round trips, and the work after the last part

Links have 20 Mbit/s and a 150 ms round trip. Times are from a 32-core AVX2 host.

## Seeding rounds

Two thirds of the draws against the first seed are rejected, and 0003's 640 were too few from k = 300 on. The first batch
is now six draws per seed, at most 8,192. That alone left `nightly` at 5 rounds, 500 seeds short after the fourth, because
the acceptance rate keeps falling; later batches now expect 0.65 of the last rate.

| Job | Rounds | `seed`, s (three runs) |
|---|---|---|
| 4M rows, k = 300 | 4 to 3 | 0.68 to 0.74, then 0.51 to 0.55 |
| 4M rows, k = 1,000 | 5 to 3 | 0.91 to 1.01, then 0.58 to 0.63 |
| `nightly` | 5 to 4 | Not measured alone |

## Anchors before the plan

A relay was idle from its reply to `sample` until the coreset plan arrived. The plan only rescales the weights, so the
anchors now use the weights before that, and start at once. At k = 1,000 they start 0.01 to 0.04 s after the reservoir is
complete, instead of 0.22 s. For `nightly` the gap fell from 0.3 s or more to at most 0.13 s, but the relays share the host's
cores, so not all of that reaches the job.

## The tail

These changes keep the digest. Four alternating runs of `nightly` on an idle host, with all of them and the rejected one:

| Median (range), s | Before | After |
|---|---|---|
| `check`, ε = 0.05 | 0.22 (0.22 to 0.48) | 0.13 (0.12 to 0.16) |
| `solve`, ε = 0.1 | 1.40 (1.33 to 1.57) | 1.28 (1.21 to 1.33) |
| Job, ε = 0.1 | 11.54 (11.19 to 13.14) | 11.13 (10.55 to 11.21) |
| Job, ε = 0.05 | 16.98 (16.69 to 17.54) | 17.08 (16.44 to 17.52): no gain, as `store` took 0.4 s twice |

- **Probes** use the exact float32 search on 384-row blocks: 0.12 instead of 0.23 CPU seconds for 200,000 rows.
- **The second stage's parts** are decoded during the first stage, which is the gain in `solve`.
- **Parts and assignment batches** are processed concurrently. An idle host had no backlog, so this gained nothing there.
  On a loaded host the backlog took 1.7 s to assign instead of 3.1, in one run each. The 8-core coordinator of 0085 was not
  measured again.
- **Rejected:** fetching each site's sample right after its references, without a barrier. `sample` took 0.2 s less at
  ε = 0.1 and 0.2 s more at 0.05.

## Not built

- **Sending before the whole reservoir is assigned.** At ε = 0.05 the links now carry parts for about 9 s of 17, and idle
  for about 2.5 s after `sample`. A first quarter with its own sample would gain an estimated 1.2 s. But an outlier's score
  would depend on its quarter, and with it the row's precision and its weight in the solver.
- **Opening the relays' connections before `pin`.** It saves two round trips only in a coordinator's first job, because
  connections are kept.
- **A relay under 4 GiB with 55% of the rows.** The float32 rows take 3.4 GiB. Both the int8 copy (0.85) and the sites'
  pages during assembly (0.7) would have to go.
