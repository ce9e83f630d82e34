# Seeding

## Rounds

Each round costs a 150 ms round trip, while a rejected draw costs 70 bytes. Batches therefore grow twelvefold, and seeding
stops at 15/16 of its target instead of spending a round on the rest. `nightly` takes 5 rounds and 2,791 site requests.

Raising the first batch from 128 to 640 draws took `demo` from 4 rounds to 3, and k = 500 from 5 to 4. It left `nightly` at
5 rounds, with 470 more requests.

Not tried: using the origin as the first seed would save the round that only learns the totals, but costs two rounds on
data far from the origin.

## Corrections

An 8-bit offset misses its row by 1/250 of the distance to the parent. For tight clusters far apart that is far more than the
radius, so each cluster needs two seeds and 1.5k would not cover k clusters. A candidate whose cost is at most four times its
nearest seed's quantization error now travels exactly and is not counted. The same rule gives cost 0 on data with at most k
distinct rows.

## A lost row

With fewer distinct rows than k, a row that occurred once and was 1 ULP from the commonest row was lost in 3 of 20 seeds: both
rounded to the same float32 sketch, so the total cost was 0. Storing float64 sketches would have doubled 2 TB. Rounding each
coordinate up or down by a hash of the unrounded product separates them except with probability 2⁻¹⁶, and passes all 20.
