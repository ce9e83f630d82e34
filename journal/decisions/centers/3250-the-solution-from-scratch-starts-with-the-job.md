# The solution from scratch starts with the job

## Problem

Since [2420](../../bugs/centers/2420-warm-centers-without-a-cold-solution.md), every ordinary night also solves from scratch. On `nightly` that work began at 2.3 s, after the new parts and the warm start, and then took the rest of 7.7 s:
about 3 s of search, 0.4 s on the larger sample, and 1.7 s for two rounds over the links. On a third of the nights, 1.2 s of labeling for the calibration followed.

## Changes that skip nothing

| Change | Effect |
|---|---|
| The cold solver runs beside the warm start, and stores its checkpoint beside the first round | The checkpoint's 0.07 s leave the critical path |
| The warm solution is calibrated, including any second labeling, while the relays refine the cold one | The coordinator was idle then. The work is wasted if the cold solution wins |
| Each cold center travels as a difference from the nearest shared center, unless float32 is too coarse for that | The first update falls from 783 to 360 kB a link, and the night from 11.0 to 10.0 MB |

## A search on the kept slices

The slices that a job inherits are stored before it begins, and it can predict them from the pinned partitions. So the search runs on those during the first round trips, and the stage on the larger sample and the refinement use all rows.
The early search is only a cache: a rerun, or a job with a damaged part, searches the same rows later.

**The argument.** The kept rows are a subset of tonight's, so every center set costs at least as much on all rows as on them. A search on all rows can therefore gain over this one only the new rows' cost in the final solution,
and what the kept rows lost with the centers that went to new ones. The job measures both shares, and searches again on all rows if either exceeds 1/16. It does not begin early if the new slices have over 1/16 of the weight, so windows of up to 16 days never do.
Nothing accumulates, since no night's search depends on an earlier solution.

That bounds the loss by those shares, not by 1%. To lose 1%, the relocations on all rows would have to miss a sixth of the new rows' cost. The worst miss of local moves in 2420 was 4% with all rows changed, or 2.3% with a quarter.

| The search's rows, on one night of `nightly` | Refined cost over that of a search on all rows |
|---|---|
| Kept slices, with their stored weights | +0.22% |
| The same, matched to the job's anchor totals, which arrive too late | +0.03% |
| The same, matched to each anchor's weight in all kept parts (chosen; the next night) | +0.02% |

The first row was a wrong guess: an unbiased sample is not enough, because the matching also gives the search each small cluster that the sample lacks.
Taking the totals from the earlier job was rejected, since they include the rows that have left.

`bench/random-chains --first-seed 7000 --chains 24 --nights 24 --window-days 18 --incidents 8` had 465 inheriting nights of 576, and none of them broke a limit.
One night with a new plan cost 1.012 times a cold job's, which is [2412](../../bugs/centers/2412-warm-and-cold-jobs-find-different-optima.md).

## Not built

- **Last night's search, stored.** It needs no time tonight, but it has seen rows that have left, so the argument fails.
- **Ending the cold refinement early when it is behind.** Weak structure emerges only after many rounds, so no bound on the later gains covers all data.
- **Both solutions in the same rounds.** The warm rounds end about when the cold solution is ready, and the relays' log would then depend on timing.
