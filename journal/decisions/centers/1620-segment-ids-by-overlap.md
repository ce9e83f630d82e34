# Segment IDs follow the overlap of labels

**Problem.** Mutually nearest centers needed 670 lines of rules for shifts and late rows ([1560](../../bugs/segments/1560-comparison-of-id-matchings.md)), and nine known issues remained. Most gave an
ID to another segment without a message. So did standardized centers that were passed back as `init`.

**Choice.** A maximum-weight matching of the earlier and the new labels on a sample of the new rows, without the changed constant columns. One check compares the median row costs.
If it fails, every ID is listed and a column is named.

**Measured.** 40 seeded fits from `init` per family, with 3 to 29 planted segments in 4 to 33 columns, a third of them standardized. A run is *silent* if a segment has another ID and nothing
reports it. Fits in memory had no `relocated_ids` before.

| Family | Segments that keep their ID, before and after | Silent runs, before and after | Warnings |
|---|---|---|---|
| Same, small new segments, a time that advances, mostly duplicates | 1, 1 | 0, 0 | 0 |
| Large new segments | 1, 0.992 | 0, 0 | 0 |
| A segment vanishes | 0.966, 1 | 13, 0 | 0 |
| Late rows | 0.969, 0.977 | 14, 0 | 0 |
| One segment's time advances | 0.928, 1 | 38, 0 | 0 |
| A price tier rises to another's | 0.618, 1 | 20, 0 | 40 |
| All values grow by 20% | 1, 1 | 0, 0 | 39 |

Six warm jobs with k from 100 to 5,000 changed the same share of labels as before, and estimated the same share. On a loaded host the `finish` step took 0.63 s instead of 0.57 s at k = 5,000 and
d = 64. The matching with its searches took 0.07 s at k = 5,000 and d = 16, 0.31 s at d = 256, and 13 to 17 s at k = 65,536, with 16 rows per center. Unrelated centers took at most 0.35 s longer.

**What plain overlap lacks.**

| Case | Rule | Tried first |
|---|---|---|
| A new segment's rows have an earlier label, and outnumber a neighbor's | The check applies to each new cluster too, and one that fails counts 5% | |
| A sample has few rows per center | An unchanged center's overlap counts twice, plus four rows | It always kept its ID, also with 3 late rows of 500 |
| Clusters have a cost near 0 | 1% of the least squared distance between earlier centers is negligible | 1/16 accepted a new segment as its neighbor |
| A column becomes constant | It is left out if the earlier centers stay distinct without it | |
| The check fails | The order comes from the other columns if they pass, and all IDs are still listed | |
| Rows take the value of one other earlier center, so their costs blame the wrong column | The earlier centers' distances from the new ones give a second candidate | The sum of both directions named the wrong column under cosine distance |

**Lost.** If both nights have rows of another day, no column is constant. The earlier rules kept those IDs. Now the job warns, and keeps the order only if the other day has no center per segment.

**Units.** Standardized centers can pass the check if the columns have a mean near 0. So with standardization, initial centers are also read as standardized. The job warns if that
reading costs under 0.9 times the given one, and at most 1.5 times the result.

**Changed share.** Noise is now simulated around each row's new center, not its earlier one. A new segment that is tied between earlier centers ([1282](../../bugs/segments/1282-open-changed-share-of-tied-rows.md)) then
shows as uncertain, and the share is `null`.

**Profiles.** A standardized direction has no length ([1488](../../bugs/segments/1488-standardized-directions-in-a-profile.md)). Sums per segment would add k·d values to each site's reply, so such a profile has no centers.

## A column that a new scale flattens

One outlier raised a standardized column's scale 3,162 times. The column was omitted as a constant, and the job reported a changed share of
0.00001 where 0.102 of the labels had changed. The check for too coarse a sample now includes the omitted columns, so that share is null.
