# A fit in the process refused at most k distinct rows

**Found by.** an independent test of the clients

**Symptom.** `CoresetKMeans(3).fit([[.1], [.2], [.3]])` raised "float32 cannot resolve".

**Cause.** The centers were the rounded rows, so their cost on the source rows was the rounding error instead of 0.

**Fix.** If the source rows of every cluster are equal, they become the centers.

**Test.** `tests/interfaces/test_in_process_precision.py`: `test_at_most_k_distinct_float64_rows_are_solved_exactly`.
