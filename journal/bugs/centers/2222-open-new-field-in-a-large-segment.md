# Open: a new field in a large segment

## Search

Rows are a segment's mean, a categorical field with one value per center, and noise. From day 1 of a 14-day window on, the noise of some segments is a stronger field with the same
covariance. The figures are the cost over a cold job's on nights 12 to 14.

| k, d | Changed segments | Amplitude | First solution from scratch | Worst |
|---|---|---|---|---|
| 512, 64 | 1 of 2, with 256 centers | 1.1 and 1.25 | Nights 4 and 3 | 1.0019 |
| 2,048, 64 | 1 of 8, with 256 | 1.15 | Night 4 | 1.0008 |
| 2,048, 32 | 1 or 2 of 64, with 32; four chains | 1.3 and 1.4 | | 1.0058 |
| 4,096, 32 | 2 of 128, with 32; three chains | 1.4 | Nights 9 and 5, and none in 13 | 1.0060 |
| 4,096, 48 | 1 of 16, with 256 | 1.15 | None | **1.0166** |

## Small segments

A night drew its blocks independently, so a block of probability 1/8 escaped 13 nights with a probability of a sixth. The samples now start at consecutive multiples of the golden ratio, and
such a block is in one of any 13. The chain that had no alarm then solved from scratch on night 6, and ended at 1.0003. A window that fills in fewer nights can still escape.

## Large segments

A block holds half of the segment's centers or fewer, too few for the new field's values, and the short search on all segments does not gain enough. [2420](2420-warm-centers-without-a-cold-solution.md) deletes these searches.

The chain had 450,000 rows a day and equal segments, whose means are standard normal. Each field has 256 random unit vectors, centered. It is too large for a test. Five smaller variants, with k = 960 to 2,048
and a first window that already held most of the change, all ended at 1.0003 or less.
