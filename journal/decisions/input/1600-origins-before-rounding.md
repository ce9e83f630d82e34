# Rows are rounded to float32 only after an origin is subtracted

**Problem.** Ingest rounded source values as they were. The dates 20300112 and 20300113, or the prices 200000.01 and 200000.02,
became equal, and cosine rows with a large offset were one float32 value apart. Rounding offsets restored a constant column, and
four searches for merged values refused other cases. Entries 0940 to 1462 are a chain in which each such fix caused the next bug.

**Decision.** A partition stores a narrow, inexact column relative to a float64 origin. A job adds that origin, transforms the
row in float64, subtracts its own origin and rounds once more. The digest covers the source values.

| Choice of a partition's origin | Why not, or cost |
|---|---|
| The first rows | Sorted input misleads it, and the first dates may be exact in float32 while later ones are not |
| A second float32 per value | Doubles the rows of every float64 input, and the index holds rows too |
| Read the input twice | A stream cannot be read twice, and parsing is the larger part of a CSV ingest |
| **Stage as before, keep the errors of the still narrow columns in a temporary file, and rewrite if any remain** | Chosen. Float32 and wide float64 input take one pass |

A column that is wide stays wide, so ordinary float64 rows write no such file.

**A job's origin** is the mean, rounded to a power of two above 16 standard deviations. The plain mean, or the least partition
origin, moves every night in a sliding window, which changes every coded row and empties the row cache. A multiple of a power of two
also keeps integers exact. Inheriting the warm start's origin would not help a job that has a cache but no warm start.

**Cosine.** The unit rows get an origin if they lie within 2⁻¹⁰ of each other. A cluster's mean then has length 1 to within 10⁻⁶, so
the Euclidean solver runs, and centers are normalized on output. Passing the origin to the spherical solver would have touched ten files.

**What the first design missed.**

- One source value in two partitions with different origins can give two float32 rows. With k equal to the number of distinct values
  the cost is then about E, not 0, and the check refused it. A cost of at most E that no column resolves counts as 0.
- Float32 used to hide float64 noise, such as 0.1 + 0.2 beside 0.3. With an origin, standardization would scale it to variance 1.
- Hashing only transformed rows lost the refusal of a standardization that merges whole clusters.

**Limits.** A column that mixes 0 with such values still rounds. If that leaves at most k distinct rows, the job is done with a cost of
0 and reports E as `rounding_cost`; the searches refused some of those jobs. A float32 copy of a float64 file has other contents than
the file, because its bytes cannot be told from other close values.

**Cost.** CPU seconds on a loaded machine, the least of three or four runs. Differences of about 10% are noise.

| Operation | Before | After |
|---|---|---|
| Ingest 10⁶ × 128 float32; 8·10⁶ × 4 float32 | 0.63; 0.94 | 0.62; 0.83 |
| Ingest 10⁶ × 32 float64 | 0.40 | 0.44 |
| The same with a date column, which takes the second pass: npy; registered Parquet | 0.47; 0.97 | 0.59; 1.22 |
| `run` on 10⁶ × 128 float32 at k = 20: plain; standardized; cosine | 5.2; 5.7; 5.3 | 5.2; 5.0; 5.1 |
