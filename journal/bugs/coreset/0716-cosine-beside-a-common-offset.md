# Cosine jobs beside a large common offset are refused

Not fixed. **Found by** an independent accuracy search (0310). Release 0.1.0 ended such jobs as done.

**Cause.** Unit rows are float32. Rows of deviation 1 at an offset of 10⁷ are about one float32 value apart after normalization, and the
rounding check refuses them.

**Attempt.** With the check disabled, on 100,000 × 40 rows of rank 8 and k = 24, against the unit rows in float64:

| Offset | 10⁶ | 3·10⁶ | 8·10⁶ | 9·10⁶ | 10⁷ | 1.1·10⁷ | 1.3·10⁷ |
|---|---|---|---|---|---|---|---|
| Cost error of all rows, only rounded | 0.1% | 1.1% | 7.9% | −7.6% | −3.8% | 11.7% | 30.1% |
| That of the job's coreset | −0.4% | 0.3% | **6.3%** | **−11.1%** | −4.7% | **11.2%** | **25.0%** |

Near 10⁷, accepting the job gives a wrong answer at ε = 0.05. The sign changes with the offset, because rows of nearly equal norm round
alike, so the error cannot be removed as noise of known cost. For the same reason, the check cannot assume independent errors, which would
admit 10⁶. Subtracting an origin inside the job would not suffice, since the exported coreset is float32 too. A fix needs float64 rows in
every output, or the measured correlation between rounding errors and residuals for the smaller offsets.

**Test.** `test_cosine_centers_match_the_float64_baseline` has its offset of 10⁷ again, and is expected to fail there.
