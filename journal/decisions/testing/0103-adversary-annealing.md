# A noisy ascent that moves idle centers

## Problem

Every published error is a lower bound, and the margin under ε was a few percent. Journal 0060 had compared step rules on
Gaussian data only, on a model of the coreset.

## Measurement

Fifteen variants of the ascent, on 20 kinds at 100,000 × 64 and 60,000 × 160, with k = 24, ε = 0.05 and real jobs before
the retuning of the sample sizes. Maximized error in percent at d = 64, after 200 steps from the job's centers:

| Variant | `unclustered` | `distinct_rows_50k` | `nightly` | `rotated_one_hot_2_fields` | `sparse_counts` |
|---|---|---|---|---|---|
| Reference | 3.53 | 4.97 | 2.10 | 4.84 | 0.77 |
| Nesterov momentum | 3.41 | 4.77 | 2.10 | 5.30 | 0.75 |
| Gradient at randomly displaced centers, smaller steps | 3.49 | 5.12 | 2.07 | 4.76 | 0.77 |
| Nesterov, and centers with few rows moved into costly clusters | 3.41 | 5.07 | 2.83 | 6.19 | 0.52 |
| All three | 3.52 | 5.28 | 2.83 | 7.10 | 0.43 |
| All three, 800 steps | 3.69 | 5.53 | 2.90 | 6.99 | 0.40 |
| Chosen | | | 2.61 | 5.33 | 1.22 |

Noise helps on discrete data, whose error is piecewise constant between few boundaries. Moving centers helps where the
job spends centers on outliers, which are in the coreset exactly and contribute no error. It hurt on heavy-tailed counts,
where an uncovered outlier dilutes the error of everything else, so the chosen variant moves a center only if its removal
is also cheap. A step of 0.25 radii or more collapses in high dimensions (1.1% for 5.0% on duplicates).

## Decision

`Adversary.anneal` is the single ascent of the large cases and the last ascent of the full search, which still runs the
reference. On Gaussian data no variant gains more than 5%, even with four times the steps.
