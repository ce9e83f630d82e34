# The rounding check counted skipped zero vectors

**Found by.** a review of the weight of skipped zero vectors

**Symptom.** A cosine job with `--skip-zero-vectors` was refused for rounding if its zero vectors weighed 10¹⁵ times the other rows.

**Cause.** The check divides the errors by the rows' mean squared norm, and took that mean over the skipped rows too.

**Fix.** It uses the weight of the rows that the job clusters.

**Test.** `tests/interfaces/test_weighted_duplicates.py`: `test_heavy_skipped_zero_vectors_do_not_count_as_rounding_errors`.
