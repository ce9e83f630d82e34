# Seeds that survive a night

## Problem

A row's key is a hash of its identity, but its rate depends on the seeds. Every changed rate can move a row into or out of
the coreset, and so costs bytes on a thin link.

## Options

Two nights of a 28-day window, 10M rows, k = 500, 80 sites. At best, 96.4% of the reservoir stays.

| Seeds | Reservoir kept: `nightly` | `embeddings` | Kept rows with an unchanged rate |
|---|---|---|---|
| Drawn afresh | 81.6% | 84.3% | 26%; 30% |
| Drawn by hashes of row identities | 93.4% | 94.5% | 83%; 87% |

Two others were not built. Starting from the source job's seeds would keep sketches of erased rows for as long as the chain
of warm starts lasts. Starting from its projected centers gives tonight's outliers no cells, and fresh seeds for those would
again be random. Neither helps a job without a warm start.

## Decision

A row is a candidate if its hash is below its expected number of draws, and is accepted if the hash is still below that
number at its current cost. The outcome then depends on the row and on the seeds near it, not on any site's total. The test
of the exact D² distribution passes with unchanged limits, now on weighted rows.

The price is that every site of positive cost is asked in every round. With at least 640 draws a round, nearly all were.

The first seed is now the mean, which replaces the round of the uniform draw. Candidates travel as offsets of 22 bytes
instead of 65 or 129.
