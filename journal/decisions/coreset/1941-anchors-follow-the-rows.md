# Anchors follow a region's rows

## Problem

Every region had 1.5·k anchors and a pilot of 48·k rows. Of 24 Zipf regions, the smallest has 15·k reservoir rows, so the pilots were 56% of the reservoir, and each row was
searched against all anchors at least twice. The relays' sample step took 239 CPU s at k = 2,048 and d = 1,024, most of it growing with k².

## Fewer anchors

A small region first finds all its anchors as before. It then fits a number in proportion to its share of the samples, and adds each of the first set that gains the cost of three rows, or
is needed to decode them. The share was chosen with an earlier version, which is described below, on `embeddings` in 24 regions at k = 512:

| Share from which a region has all cells | Anchors | Their cost, millions | Relays' sample step, CPU s |
|---|---|---|---|
| 0, as before | 18,366 | 2.18 | 22.2 |
| 0.1 | 6,236 | 2.29 | 15.8 |
| 0.2 | 3,831 | 2.34 | 14.4 |
| 0.2, with iterations down to a gain of 0.4% | 3,831 | 2.33 | 15.7 |
| 0.2, with 64 pilot rows per anchor | 3,848 | 2.31 | 16.4 |
| Four equal regions | 3,072 | 2.24 | 10.6 |

The earlier anchors' low cost came from fitting their own few rows, and bought nothing: at k = 1,024 and a share of 0.2, the coreset fell from 598,000 to 555,000 rows and its bytes from 228 to 203 MB,
because each anchor gets eight samples. The limit is the job's estimate, which exceeds ε once the anchors cost 1.12 times the final centers. It rose from 0.0474 to 0.0491, so the share is 0.125.

The same rule applies below 32 rows per cell. At 64, the estimate was 0.0498 with 100 rows per center. At k = 400 and d = 256 unless stated, with the estimate in parentheses:

| Rows, regions | Coreset MB before | The earlier version | Now |
|---|---|---|---|
| `embeddings`, 6,000 per center, 24 Zipf | 25.4 (0.0472) | 22.9 (0.0489) | 23.1 (0.0481) |
| `nightly`, the same | 23.6 (0.0416) | 22.1 (0.0426) | 22.3 (0.0418) |
| `embeddings`, 100 per center, 24 Zipf | 7.8 (0.0412) | 4.7 (0.0480) | 4.5 (0.0493) |
| `embeddings`, 100 per center, 4 | 3.4 (0.0467) | 3.3 (0.0481) | 3.3 (0.0469) |
| 300 equal Gaussian clusters, d = 128, centers of deviation 1, 24 Zipf | 7.7 (0.0467) | 10.0, two attempts | 7.3 (0.0468) |
| The same, 24 equal | 9.4 (0.0470) | 13.8, two attempts | 8.9 (0.0472) |
| Deviation 0.5, 24 Zipf | 7.5 (0.0489) | 8.2, two attempts | 6.4 (0.0499) |

The earlier version measured the gains of the raw cell means, and skipped the iterations on all cells. That halved the step's CPU time, but only those iterations find clusters that no sketch resolves.
A test for such clusters also failed: a residual's largest cosine with others, less that with their negations, was 0.05 on `embeddings`, and is 0 where an anchor covers two clusters.

## The search

Anchor labels set only probabilities and predictions, so the pilot and the slices use the search by rank. With 18,750 anchors at d = 1,024 it lost 0.16% on the cells' means and 0.05% on the anchors. The first
exceeded `kRough`'s limit, and the step took 125 CPU s instead of 83. In a NumPy model the loss grew at least threefold for four times the anchors, so the relays use `kCoarse`, which allows 0.7% in its sample.

| Relays' sample step, CPU s | Before | After |
|---|---|---|
| 24 regions, k = 2,048, d = 1,024, AVX-512 VNNI | 239 | 142; the earlier version 72 |
| 4 regions, k = 30,000, d = 256, 6 million rows, AMX; the earlier version, without and with the pilot's search and the rule at 64 rows per cell | 681 | 262 |
| `nightly`, AMX; the slices' search alone | 36 | 36 |

The first row includes the kernels' own gains. The host was oversubscribed, so CPU times vary by a fifth. Seeding needed no change: at k = 65,536 it takes 25 CPU s on the coordinator, in parallel.

## Not built: parts before the sample step ends

The cell factors need only the headers, and the rate could come from the pilot, so a slice's parts could leave as soon as it is stored. But the solver needs a range of every slice, so its sample would arrive no sooner,
and solving, refinement and calibration end at or after the transfer on `nightly` (entry 1721) and `full` (entry 2100). It pays only once they end well before it. A cheaper sample step shortens both paths.
