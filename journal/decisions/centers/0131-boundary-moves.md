# Tied values on a cluster boundary

## Problem

With exact centers, times with three to five float32 values per center still had Lloyd gains of up to 1.7%. So had the same
rows without their offset, up to 1.8%: any dominant integer column has this problem.

Take neighboring clusters of four and two values. The fourth value is 1.5 from both means, so the sample's weights decide
its side. Lloyd's iteration can be at rest on the coreset and the reservoir, and on all rows move the value and gain 1.5
of 5.5. Moving one row at a time gains nothing.

## Decision

After the search, each cluster sorts its rows by their margin to the second nearest center, and evaluates moving every
prefix, with both means updated. A move must gain 3% of a mean cluster's cost, so that ordinary data ends after one pass.

| Jobs with 2 to 5 values per center, k = 24 to 80 | Before | After |
|---|---|---|
| Integer column, d = 4 to 40: gains above 0.3% in 144 jobs; the largest gain | 8; 1.82% | 0; 0.03% |
| 50 other jobs with three values per center: gains above 1% | 4 | 0 |

The CPU time of `coreset solve` stayed within the noise of three runs, about 10%, on five shapes up to 160,000 x 256 with k = 1,000.
Above k = 1,024 the step is skipped: one boundary is then worth about 0.05% of the cost.

A threshold of 1%, 16 rounds and no limit on the margin gave costs up to 0.7% lower on such data, probably from moves that
gain almost nothing and enable others. The floor does not need them.
