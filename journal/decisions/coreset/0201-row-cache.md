# The row cache

## Problem

A night on which 1/28 of the rows are new sent its whole coreset again, and the transfer was most of the job.

## Options

| Option | Verdict |
|---|---|
| A store of rows with counted references | Deletion and purges would have to reach it, and a crash could leak or lose references |
| An index over all earlier results | Saves the rows that leave and return, but decodes every result |
| The parts of the last similar job | Chosen. It has no state of its own |

Parts are ranges of dither seeds, which belong to the row. Tonight's part can therefore only reuse last night's part of the same
range, and neither side needs a table of all hashes. Parts by position, as before, would mix all rows every night.

Reused rows are encoded again for the new anchors, without the covariance model: 1.5M rows/s a core instead of 0.2 to 0.55M.
Weights go through a table of distinct values and Zstandard. An escape code beside a fixed ladder was the alternative; the table
also covers user weights and exact counts.

## Measurements

20M x 256, k = 1,000, 160 sites, while the lower bound was still r/4:

| Night | `nightly`: MB, reused | `embeddings`: MB, reused |
|---|---|---|
| First | 22.5, 0% | 51.4, 0% |
| Second | 4.2, 88.9% | 7.9, 87.9% |
| Third | 3.5, 91.8% | 3.7, 95.5% |

The ideal is 96.4%. The second night loses rows because its anchors are the first night's centers, not the cells' means, which
changes each row's sensitivity. `nightly` lost more because nearly all its rows sat at r/4, and r changes with the seeds of
the sketch cells. That was one reason to halve the bound.

A row's class first followed its sample count after the cap by r. Outliers near the threshold then changed class between nights,
and a change of class is a miss. The class now ignores the cap. This was not measured alone.
