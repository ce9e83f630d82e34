# One rule decides whether an inherited plan is kept

## Problem

Any plan gives unbiased estimates, but an old one can have so much variance that the sample lacks the rows which carry the cost. The job's estimate comes from that sample, and so stays low.
The former tests, of depth, shrunken cells and a shrunken reservoir, compared the rows with the plan's own seeds and anchors. Bugs 2400 to 2402 show how they failed.

## Argument

[The error budget](../../../docs/error-budget.md#inherited-plans) has the rule. The variance bound there needs each row's probability to be 1, or proportional to its sensitivity, which per unit of weight is about

```
(its cost + its cell's mean cost) / F   +   1 / (the cell count · its cell's weight)
```

F is the cost of the best centers. A plan's rates are these terms with the denominators of its first night. A row's own cost is measured anew, so **a rate can become too low only because a denominator has shrunk**.
Rows that arrive raise the sample's size, which the growth limits catch. That leaves two cases.

1. **F has shrunk.** The seeds' and anchors' costs do not show it, because one row that they miss can dominate both. Only tonight's centers measure F, so this check must follow the solve.
   A sample that misses costly rows underestimates F, which errs toward a new plan. The same check covers the index's depth, which was chosen for the first night's cost.
2. **A cell has shrunk.** Only rows near the seed count, since sampled rows far from it say nothing about those. A cell with a third of its equal share is live.
   Any other can be regarded as part of the nearest live cell. Its rows then have a cost of about the squared distance L between the seeds, and would need a rate of c·L. They have r, so c·L/r ≤ 3 suffices.
   If less weight than one sample's is exposed, losing all of it changes the cost by X·L, which gives the minimum in the rule. A cell that is certain to reach the coreset has X = 0.

With both, the sample is good enough for the estimate to be trusted, and the estimate decides. It uses tonight's explained share, the one other input that a plan used to freeze.
Last, rescaling must not undo this. A cell that is not live keeps its certain rows' weights, and bugs 2403 and 2411 added a limit on every cell's factors.

## Not proved

- The factors 2 and 3 permit that much more variance on the affected rows than a new plan has. Only the estimate and the measurements limit the resulting error.
- The core uses a row's cost to its anchor in place of that to its seed, and L is a distance between sketches.
- The cost check trusts the solver. Centers that cost far more than the best ones would let a stale plan pass.
- Many cells can each stay just within the limit.
- The byte budget is unchanged, and has no term for an abandoned coreset's new rows and refinement. They use what the new plan leaves.
  By the formula, that could be too little if the explained share is near 1, all rows are remote, a large share is new and the row cache is useless.
  A job that was built for this, with k = 400, d = 256, an explained share of 0.95 and a quarter of new rows, took 22% of its budget between regions.

## Renewal after the solve

The relays' log gets a second setup, as after an earlier failure. The inherited pass has its own checkpoint keys and its own attempt number, so a restarted coordinator replays it from the store,
reaches the same decision, and resumes the new plan. The new plan has all three attempts, so its result is that of a job without a plan. A rerun therefore skips the abandoned plan, all of whose rows it would have to transfer.

Enlarging an inherited coreset was deleted. It could not add rows to the reservoir, and made the next night plan anew anyway.

## Rejected

| Option | Why |
|---|---|
| Never inherit | Every night would take a first night's time and bytes, about four times an ordinary night's time on `nightly` |
| Compare every row's probability with a new plan's, within a factor of 3 | In a prototype it missed 18 of 40 wrong nights, and renewed 104 of 840 stationary or drifting ones |
| Only the cell condition and the estimate | Bug 2401 stays |

## Measurements

`bench/random-chains` compares the coreset with all rows, on the job's, the previous night's and a cold job's centers, and on each of those sets without any one center. The chains have k = 12 to 50.

| Programs | Seeds | Nights | Inherited | Refused | Above ε | Highest error |
|---|---|---|---|---|---|---|
| The former tests | 0 to 7 | 96 | 72 | 2 | 4 | 0.128 |
| Without the limit on factors | 0 to 39 | 480 | 343 | 0 | 0 | 0.025 |
| The same | From 1000 | 1,544 | 1,158 | 0 | 0 | 0.037 |
| The whole rule, on new seeds | 2000 to 2099 | 2,000 | 1,460 | 0 | 0 | 0.012 |

The error of 0.037 is bug 2403. In the last run, 120 plans were replaced after the solve, and no job took over 11% of its budget.

That run's centers cost over 1.01 times a cold job's on 12 of the inherited nights and 9 of the 540 others, at most 1.027 times, and under 1/1.01 times on 16 nights.
New plans do no better, so this is the solver's variance between local optima. It is open.

Both workloads of `bench/nights --scale 0.05` kept their plans on four ordinary nights and one with a quarter of new rows.
Two series that commit `bbe29959` had harmed, with errors of 278% and 13%, had errors under 1% and centers within 1.002 of a cold job's on their first night after the upgrade.
