# One error budget instead of detectors

Replaces 0004, 0005, 0008, 0090, 0125 and 0145.

## Problem

The coreset's size and precision came from about 56 constants in detectors of each cell's structure. Each of three fresh
searches found data that they missed, up to +14% at ε = 0.05, and the job's own probes showed 0.2% where the error was 2.7%.

## Choice

One statistic, the explained share, sets the rows and the distortion (`docs/error-budget.md`). The variant without a
statistic (900 rows per center, D = 0.005) was not built: the rule gives embeddings 576 rows and D = 0.010, which is 43% fewer
bytes by arithmetic, and the tests that broke the detectors pass with it.

Three things differ from the NumPy model in which the rule was found.

| Change | Reason | Its own effect |
|---|---|---|
| Size by variance, not by row count | Rows that are sampled with certainty add no variance. The model gave outliers 38% of t and the others the rest | `nightly` at k = 1,000 has 275 rows per center, where 62% of t is 340 |
| A certain row counts as one sample in its anchor's mean cost | See the first failure below | The refused job is done |
| At least 8 samples per anchor, and a bound of r/8 instead of r/4 and one row | See the second failure | At k = 500, 95 to 99% of the rows sat at r/4, so that bound set the size |

## Failures

**A refusal of harmless data.** Twelve far rows at k = 12; four of them got no sketch cell and shared anchors with ordinary
rows. They were sampled with certainty, but raised their anchors' mean cost, and so the sensitivity of thousands of neighbors
whose reservoir rate was ordinary. The estimate was 9.4% and no rate could lower it. Dividing every row's weight by its
sample count was the first idea. It would inflate the mean beside merged duplicates of zero cost, so only certain rows are divided.

**An outlier with weight 304.** At k = 5,000 on 2.4 billion rows, two of three nights needed a second attempt, and the first
night took 92 s and 266 MB. The guess was poor anchors, but α was 1.03. Printing the largest variance terms showed anchors
with one outlier (weight 1, probability 0.6) and one or two ordinary rows (weight 150). Where only the outlier was selected,
rescaling the anchor gave it all their weight. "Keep at least one row of each anchor" does not prevent that. The delivered
variance was 4.1 times the expected one. The estimate was right, and without it the job would have ended as done.

## Not built

A job whose reservoirs are too small for ε is refused; it does not sample larger ones. That needs a second session at every
site, and bytes that the budget does not have.
