# Warm start

**Problem.** Segment IDs must survive the night, and old centers must not make the result worse.

**Decision.** The solver runs from scratch and from the old centers, and keeps the warm solution unless it costs 0.5%
more on the sample. IDs are matched last, on the final centers, by mutual nearest neighbors. That rule needs no rows, so a
user can check it, and it also covers the solution from scratch. The solve step takes 1.3 to 2 times as long.

**Schedules tried**, always taking the warm solution; 600,000 x 64, k = 200. Each cell has the full-data cost over a cold
job's, the same ratio on the solver's sample, and the share of rows that keep their label.

| Second night | Relocate for any gain, iterate on (chosen) | Gain above 1.5x the loss, stop when none | Above 3x |
|---|---|---|---|
| Separated, 10% of clusters new | 1.0000, 1.0000, 88% | the same | the same |
| Overlapping, same distribution | 0.9988, 0.9998, 74% | 0.9994, 1.0021, 81% | 1.0001, 1.0058, 86% |
| Overlapping, all new | 0.9989, 1.0005, 5% | 0.9977, 1.0089, 5% | 1.0043, 1.0643, 6% |
| Image patches, same distribution | 1.0013, 1.0020, 91% | 1.0018, 1.0113, 95% | 1.0018, 1.0113, 95% |
| One Gaussian, same distribution | 0.9999, 1.0026, 21% | 1.0009, 1.0236, 66% | 1.0009, 1.0236, 66% |

Stopping early keeps more labels at nearly the same true cost, but it fits the sample less, so the comparison with the cold
solution would reject it. A held-out comparison could allow it and is untried. The first tolerance, 0.2%, rejected
solutions that were equally good on all rows. With 0.5% at k = 1,000, ten such cases gave 0.994 to 1.0002 of the cold cost.

**Wrong guess.** The comparison seemed to make any start safe. From centers far outside the data, the solver's cost, a
difference of two sums, cancelled to 0; that iteration won, with three times the cold cost. The solver now recomputes a
cluster's cost when the difference loses ten bits.
