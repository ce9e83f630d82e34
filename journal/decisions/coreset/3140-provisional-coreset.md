# Rows on the link before the reservoir is complete

## Problem

On a first night of `nightly`, the busiest link carries 53 MB in 21 s, and was idle for the 9 to 11 s before. About half of that came after the anchors existed: the slices, the round trip of `anchors`,
and the row model. [2180](2180-first-night-idle-links.md) had not built an overlap, because the plan would have to come from the pilot or from particular days.

## Options

| Option | Why not |
|---|---|
| The final plan from the pilot | Its rows have pulled their anchors toward them, most in few dimensions. An error of 2% in the cost is 2% more rows, and one of 12% a second attempt |
| The final plan from the first slices, checked like an inherited one | It changes results, and every later night would inherit the statistics of a few days |
| Equal bytes on all links, by rate or by distortion | 1.4 s on `nightly`, by calculation. It moves bytes from the largest region to the others, and the largest is usually the coordinator's |
| **A provisional coreset that only fills the row cache** | Chosen. A wrong guess costs bytes, and no result changes |

It works because a row's precision is nearly independent of the plan: its noise is the distortion times its own sensitivity, and the total cost cancels. Selections are nested by key.
The plan travels in each request and not in the log, so every leader may decide for itself whether to send one.

## Measurements

One build with a temporary switch, on a 32-core AVX-512 host that other work kept at a load of 100 to 300. Each cell is one run, so the times are uncertain by a second. Digests were equal.

| Without, with | Job, s | From the last anchors to the last part, s | Between regions, MB | Relays' CPU s |
|---|---|---|---|---|
| `nightly` | 34.6, 30.1 | 26.8, 22.7 | 151.8, 153.0 | 206, 215 |
| `embeddings` on 40 sites | 44.4, 41.6 | 38.4, 34.9 | 254.7, 255.7 | 273, 289 |

Another run of `nightly` without it took 32.1 s, and 25.5 s from the anchors. The busiest link needs 21.3 s of those. Site links carry 2 to 3% more, since rows are quantized twice.
The job store holds the provisional parts until the job ends, and stores reused rows without the row model.

Each step by itself, on `nightly`. The first row had a fifth of the slices:

| Change | Effect |
|---|---|
| The provisional coreset, with its first batch coded without the model | 23.8 s from the anchors to the last part in the only usable run. The first rows came 1.2 s after the plan, and the link then idled for 1 s before the final ones |
| A quarter of the slices, and the other slices wait for the provisional model | 22.9 and 24.1 s. The other slices had taken the cores from the first rows. On an idle host, the job went from 30.9 s to 29.5, 29.9 and 28.5 s |
| The anchors during the first slices, 29% of the slices, and half the training rows | 23.9 and 23.6 s: no gain by itself, since the final rows were then late |
| Only rows that are stable within 4% of the rate, without their weights | Unused rows fell from 3.5% to 1.3% of the provisional ones, and the added bytes from 1.2% to 0.8% |
| The other slices wait for a local region's header only | 22.6 and 22.7 s. A remote header queues behind the rows |
| None on a link over 200 Mbit/s | Unthrottled `embeddings` had taken 29.6 s with it and 24.8 s without |

The link's rate comes from the replies of `seed` and `count`. They are too small to show a fast link with a long round trip, so such a job still pays about 2 s.

## What stands in the way

The target of 26 s needs the link to be full from 4.5 s on. The anchors exist only at 6 to 7 s, and no row can be coded without them. Until then the host is nearly saturated, by work without a dominant kernel:

| Phase | CPU s | Largest share |
|---|---|---|
| Reading the index | 28 | Generating the rows, about a fifth |
| The other rounds of `seed`, and `count` | 24 | The seeds' pivot lists, which all 800 sites compute: 4 s |
| Totals and headers | 13 | The kernel, 40% |
| The pilot's rows and iterations | 35 | `rank_tile`, 8 s |

Eight round trips add 1.2 s. A job with one partition a site has one slice, and gains nothing.

## The tail on separate machines

A run of `full` with 8-core relays at commit `bc541f5` did not repeat the 10 s tail of [2240](../testing/2240-full-size-with-power-losses.md): the outliers' region ended `sample` 0.7 s after the largest and 3 s after the smallest.
All its machines had VNNI. The outlier site worked for 0.6 s. The relay used 3.7 of 8 cores for its slices, and one thread was busy 75% of the time: it wrote each slice between two parallel searches, and
39% of its samples zeroed fresh pages. On a machine whose memory is touched for the first time that cost is far higher than on a warm host, which may be what the earlier runs met; that is not shown.
Writing is now a third stage of the pipeline. The run has not been repeated with it.
