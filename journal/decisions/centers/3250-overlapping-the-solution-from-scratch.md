# Overlapping the solution from scratch

## Problem

Since [2420](../../bugs/centers/2420-warm-centers-without-a-cold-solution.md), every ordinary night also solves from scratch. On `nightly` that work began at 2.3 s, after the new parts and the warm start, and then took the rest of 7.7 s:
about 3 s of search, 0.4 s on the larger sample, and 1.7 s for two rounds over the links. On a third of the nights, 1.2 s of labeling for the calibration followed.

## Changes that skip nothing

| Change | Effect |
|---|---|
| The cold solver runs beside the warm start, and stores its checkpoint beside the first round | The checkpoint's 0.07 s leave the critical path |
| The warm solution is calibrated, including any second labeling, while the relays refine the cold one | The coordinator was idle then. The work is wasted if the cold solution wins |
| Each cold center travels as a difference from the nearest shared center, unless float32 is too coarse for that | The first update falls from 783 to 360 kB a link, and the night from 11.0 to 10.0 MB |

## A search on the kept slices: built, and taken out

The slices that a job inherits are stored before it begins. Commit `4ef0e0eb` searched on those during the first round trips, and used all rows for the stage on the larger sample and for refinement.

**The argument.** Every center set costs at least as much on all rows as on the kept ones. A search on all rows can therefore gain only the new rows' cost, and what the kept rows lost with the centers that went to new ones.
The job measured both shares, and searched again if either exceeded 1/16. That bounds the loss by 1/16, not by 1%. The guess was that relocations on all rows would recover most of it.

| The search's rows, on one night of `nightly` | Refined cost over that of a search on all rows |
|---|---|
| Kept slices, with their stored weights | +0.22% |
| The same, matched to the job's anchor totals, which arrive too late | +0.03% |
| The same, matched to each anchor's weight in all kept parts (built; the next night) | +0.02% |

The first row was a wrong guess: an unbiased sample is not enough, because the matching also gives the search each small cluster that the sample lacks.
Taking the totals from the earlier job was rejected, since they include the rows that have left.

`bench/random-chains --first-seed 7000 --chains 24 --nights 24 --window-days 18 --incidents 8` had 465 inheriting nights of 576, and none of them broke a limit.

**Why it is gone.** An independent test reached the bound within minutes: [3251](../../bugs/centers/3251-one-day-decides-between-two-optima.md). If the kept rows have two very different optima of nearly equal cost, the new day decides between them with all of its cost,
and nothing in the first optimum shows that. A sound limit would be 0.5% of the cost, and a day of 28 has 3.6%. Seeding on the kept rows, or storing last night's search, chooses the optimum just as early.
So the search cannot begin before the new day's first parts, and that stands between an ordinary night and its target.

## Not built

- **Ending the cold refinement early when it is behind.** Weak structure emerges only after many rounds, so no bound on the later gains covers all data.
- **Both solutions in the same rounds.** The warm rounds end before the cold solution is ready.
