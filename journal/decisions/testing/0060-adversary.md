# The oracle and the adversary

## Costs that are right on any data

`|x|² − 2x·c + |c|²` fails even in float64 on a column of millisecond timestamps beside unit-variance columns. The oracle
uses it only to propose a center, takes the distance from differences, and compares directly every row whose rounding margin
admits a second center.

The search needs about 1,400 passes over the data, so it runs in float32 on differences from each row's nearest anchor,
scaled by the block's radius. That is accurate to about 1e-6 of a good solution's cost wherever the clusters lie, and the
triangle inequality skips most centers on separated data. The oracle recomputes whatever is reported.

Two guesses about speed were wrong. A third of the CPU time was system time, and raising glibc's mmap threshold changed
nothing (7.4 s against 7.1 s). And cache-sized blocks of 2^19 values did not scale at all with threads, because of contention
for the interpreter lock: blocks of 2^22 took the baseline on 4M × 64 from 33 s to 6.4 s on 8 threads. Small cells run
serially, and the tests use one process per core.

## What makes the attack stronger

The reference attack takes 200 steps from the job's centers, with momentum 0.8 and each center's gradient normalized to its
cluster's radius. We compared variants on a NumPy model of the coreset (512 calibrated rows per center; 100,000 × 48,
k = 12; one seed). Errors in percent, minimized / maximized:

| Attack | Mixture | More clusters than k | Sparse counts | Unclustered | Patches |
|---|---|---|---|---|---|
| Reference | 2.32 / 2.53 | 2.47 / 2.62 | 0.32 / 0.24 | 4.44 / 4.28 | 2.56 / 3.33 |
| Step 0.4 for 0.15 | 1.70 / 1.53 | 2.10 / 2.07 | 0.32 / 0.18 | 3.10 / 3.21 | 2.37 / 3.30 |
| Radii updated every step | 2.10 / 1.73 | 2.07 / 2.75 | 0.32 / 0.36 | 4.40 / 4.22 | 2.58 / 3.37 |
| Step proportional to the error of the cluster's mean | 2.41 / 2.46 | 2.19 / 2.39 | 0.32 / 0.18 | 4.20 / 4.23 | 2.38 / 2.95 |
| Best of seven starts, 120 steps each | 2.87 / 2.84 | 2.76 / 2.97 | 1.01 / 0.87 | 4.48 / 4.25 | 2.54 / 3.31 |
| Chosen | 2.80 / 2.76 | 2.54 / 2.99 | 0.96 / 0.89 | 4.45 / 4.36 | 2.62 / 3.37 |

For a fixed partition, the optimal displacement of a center is proportional to the error of its cluster's mean, so we
expected that step rule to win. It did not: calibration removes that error, and what remains comes from moving boundaries.
No step rule was consistently better than the reference.

Starts matter. Fitting fewer centers and spending the rest on splitting clusters where weight² × cost is concentrated finds
up to 20% more on mixtures and three times as much on heavy-tailed counts. The chosen attack probes eight starts and six
relocations for 20 steps each, ascends the best for 200, and also runs the reference, so it is never weaker than it. On
unclustered data, the worst case, nothing gained more than 2%, which suggests that the search is near the true maximum there.

## Small k hides errors

The first tests all used k = 12, where the coreset's minimum size gave each center 600 rows, and all passed with at most
4.4%. At k = 60, with 360 rows per center, the same adversary found 5.6% (d = 8), 5.4% (d = 17) and 5.1% (d = 48) on
unclustered data and 5.1% on overlapping clusters, and 11.1% at ε = 0.1 and k = 100. Those cases are now in the default suite.
