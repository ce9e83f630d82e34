# Balanced selection does not pay

## Problem

The worst error falls as 1/√t for t rows per center, and t sets the job time. Choosing rows so that their errors cancel
looked like the way to beat that.

## Trial

Commit `aa3aab1` has the last variant. Unclustered Gaussian rows, k = 40 or 50, 360 rows per center (310 at d = 256), lowest
and highest error in percent after about 150 gradient steps, one seed:

| Selection within each anchor's cell | d = 4 | d = 12 | d = 48 | d = 256 |
|---|---|---|---|---|
| Systematic, ordered by cost | −4.57 +5.21 | −5.23 +5.45 | −5.00 +4.71 | −4.15 +3.25 |
| Systematic, ordered by recursive median splits | −3.80 +4.35 | −5.12 +5.19 | −4.92 +4.71 | −4.14 +3.39 |
| Plus a pivotal walk, tilted against the running imbalance | −3.85 +4.46 | −5.01 +5.20 | −4.96 +4.66 | −4.32 +3.29 |
| The same, greedy | −3.79 +4.15 | −4.90 +4.88 | −4.94 +4.61 | −4.01 +3.02 |

## Decision

Removed. It gains 20% at d = 4, where rows are cheap anyway, and 1 to 10% where the error is largest. Calibration already
cancels each cell's mean exactly. What remains is the error on other partitions, and above about ten dimensions a few hundred
rows have no near neighbors to cancel against. The greedy walk also changes inclusion probabilities, which risks bias.

The table showed something more useful: the error depends on the dimension, and 360 rows were too few. See 0005.
