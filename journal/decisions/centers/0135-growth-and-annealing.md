# Growth and annealing in the solver

## Problem

On eight one-hot fields (1,000,000 x 64, k = 100) a held-out job had a cost ratio of 1.011. We suspected overfitting or an
early end of the refinement. Neither was the cause: 25 further Lloyd iterations on all rows gained 0.4%, and twelve jobs on
other data of that kind had ratios of 0.989 to 1.000. The held-out job was as good as those, but its baseline was 1.8% lower.

The best clusters form a hierarchy: they fix one field, then a second. From k seeds, Lloyd's iteration usually ends in a
mixture of unrelated pairs of categories, 3% above that. On all rows it sometimes finds part of the hierarchy, and a
relocation cannot, because no single move gains.

## Options

A NumPy model on the solver's number of rows, followed by three Lloyd iterations on 1,000 rows per center. Cost ratios are
means of three seeds, with k = 100. Options marked + continue from the old solver's result.

| Option | 8 fields, d = 64 | 16 fields, d = 64 | 16 rotated fields, d = 121 | Sums of 8 tokens, d = 121 |
|---|---|---|---|---|
| Old solver | 0.9935 | 1.0053 | 1.0056 | 1.0037 |
| + 60 Lloyd iterations | 0.9927 | 1.0052 | 1.0055 | 1.0037 |
| + 60 with soft assignments, cooling | 0.9906 | 1.0034 | 1.0022 | 1.0015 |
| + 200 on growing mini-batches | 0.9779 | 1.0035 | 1.0116 | 1.0261 |
| + 30 that repel a row from its own center | 0.9905 | 1.0037 | 1.0013 | 1.0013 |
| Growth by doubling | 0.9973 | 0.9779 | 1.0032 | 1.0069 |
| Growth by a quarter per step | 0.9717 | 0.9744 | 0.9940 | 1.0061 |
| That growth, with repulsion in every step | 0.9673 | 0.9702 | 0.9913 | 1.0016 |

Growth finds the hierarchy, and repulsion helps where there is none. Soft assignments gain as much as repulsion, but need
every distance and an exponential. The noise of mini-batches suits one dimension and ruins another.

## Decision

The solver also grows a solution, by a third per step, and anneals the better of the two with repulsion. Whole jobs, as
the mean of four seeds (ten in the last row, which also has finer quantization and shorter schedules):

| Variant | 8 fields, d = 64 | 16 rotated fields | Sums of 8, d = 64 | Missing-value codes, k = 500 |
|---|---|---|---|---|
| Before | 0.9967 | 1.0056 (one seed) | 1.0047 | 1.0039 |
| Annealing alone | 0.9927 | 1.0029 | 1.0020 | 1.0037 |
| Growth alone | 0.9666 | 0.9939 | 1.0033 | 1.0011 |
| Both | 0.9665 | 0.9922 | 1.0025 | 0.9984 |

The codes had a cause of their own: two traced jobs at 1.006 and 1.007 stalled too late for the rounds that accept losses.

The worst of 320 jobs on 32 data sets (4 to 24 fields, token sums and others, k = 8 to 1,000) was 1.0047. The held-out job now
has 0.983.

## Cost

The solver takes 2.5 to 4 times as long: 5.8 CPU seconds instead of 1.5 for 80,000 x 256 unclustered rows and k = 500. It
therefore skips both steps above k = 2,048, and unless rows near a boundary have 70% of the cost. That share is 0.73 to 1 on
the data above, and 0.56 to 0.67 on `nightly` rows with k = 200 to 1,000, which gain at most 0.35%. A first limit of 50%
included them.

A warm start is compared with the solution before both steps, since annealing fits the sample more closely.
