# Rows that remain at a center keep its ID

**Problem.** The [overlap of labels](1620-segment-ids-by-overlap.md) failed in three ways.

| Input | Result | Cause |
|---|---|---|
| A larger new segment that differs only in a column that was 0; a second snapshot beside the first | It took the ID, unlisted | The constant column was left out although rows remained at its earlier value |
| Clusters replaced by unrelated ones, d = 256 | Not listed | The cost ratio was about 2.7, since the spread in the other 255 directions is in both costs |
| An ordinary night, d = 256, k = 8 | No `changed_row_share` | Some column's range was just below the negligible one, and its joint range just above, so it "became constant" |

**Choice.** A segment contains a point within three standard deviations along the line to it, which does not depend on the dimension. A segment is new if it
does not contain its earlier center and is half the way to the next one. An overlap is stationary if its segment contains the earlier center in all columns, and
then outranks every other. A constant has changed only if its range grows fourfold.

| Option for late rows against a new segment | Verdict |
|---|---|
| Stationary rows always win | Three late rows would take the ID of a segment whose time has advanced |
| Compare with the earlier cluster sizes | Initial centers have none, and a shrinking window changes them |
| They win from a fifth of the label's rows, or of the median label's. Below that the ID follows the majority and is listed | Chosen: the rows cannot decide that case |

**Cost.** More IDs are listed where a segment splits. Fits in memory on 20,000 rows, with the same changed share, within 0.002 of the optimal assignment's:

| Data, k | Listed before | After |
|---|---|---|
| Four distributions, 40 to 40 | 0 | 0 |
| 60 clusters in 128 dimensions, 40 to 50 | 0 | 6 |
| One Gaussian in 64 dimensions, 40 to 50, where 90% of the labels change | 14 | 29 |

**Speed.** A row whose center is unchanged is compared only with the earlier centers that changed. Noise is simulated on at most 4,096 rows, and the distances between
centers are searched once instead of three times.
With 80,000 rows, k = 5,000, d = 256 and 92% of the centers unchanged, these together cut the CPU time from 2.1 s to 0.8 to 1.0 s, of which 0.4 s is the search
under the new centers. On 12 threads of an overloaded host, the best of five runs took 0.14 to 0.17 s instead of 0.32 to 0.49 s.
