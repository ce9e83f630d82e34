# Merged residual sums

## Problem

The coordinator kept every region's last decoded means: 3 GiB at k = 16,384, d = 1,024 and 24 regions, and 12 GiB at k = 65,536. Every region also sent its
means to the same tolerance, so the smallest took the most bits, although it has 1% of the weight.

## Design

A region sends the change of weight × (mean − center). The coordinator adds it to one float64 matrix, in the order of the regions. When a center moves, both
sides subtract the decoded weight times the move. A relay holds 20·k·d bytes instead of 28, and reads and encodes only the clusters that changed.

| Question | Choice | Rejected |
|---|---|---|
| State at the coordinator | One sum, and three scalars per region and cluster | Keeping the encoded replies and decoding them again: up to 4·k·d bytes per region, and time quadratic in the rounds |
| Tolerance | Equal errors in all regions' sums, which is reverse water-filling. The update carries each cluster's total weight to one bit | A factor from the region's share of all rows. Where regions have their own clusters, that would cost 47 times the distortion, by calculation |
| A sum keeps the errors of its earlier, larger terms | Once weight × cost has fallen 1,024-fold, the cluster keeps its center for a round, and all regions start its sum from zero | Retracting one region's sum, which float64 has already mixed with the others' |
| Weights and costs | 13 bits with unbiased rounding. The largest takes the errors, so totals stay exact | Rounding every cluster with a sampled row: few distinct rows lost their exact counts (29,998 for 30,000). Merged rows now count as exact |

## Measurements

k = 1,000, d = 256, 8M rows; kB from the relays in `refine`.

| `embeddings` | 4 equal regions, before | After | 24 Zipf regions, before | After |
|---|---|---|---|---|
| Ordinary night | 290 | 170 | 3,397 | 990 |
| First night | 788 | 502 | 7,862 | 2,456 |

The merged means used to be more precise than their limit, since the regions' errors averaged out. At the limit, the first night cost 0.03% more on 24
regions. Rounds in which most centers move therefore use a fifth of it, for 749 and 4,113 kB. The factor is not tuned to cost: a quarter failed
one warm-start test, whose 1% segment is found or missed after any perturbation, in 2 of 11 factors from 0.01 to 1.

A second warm round of `nightly` at k = 5,000 gained 0.014% after a first of 0.135%. A first round of up to 0.2% is now the last; the cost ratio went from
0.9018 to 0.9019.

## Not done

The rough search would make a cold solution's first round 2.6 times as fast at d = 1,024. Its check samples 384 rows, so a rare cluster could lose its rows, and
here that would reach the centers and the calibration.
