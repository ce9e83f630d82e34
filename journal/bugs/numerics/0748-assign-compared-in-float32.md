# `assign` compared distances in float32

**Found by.** a verification of 10 million labels against a float64 search

**Symptom.** Six labels were not the nearest center. On rows at the boundaries of the clusters, a quarter were not. `predict` had
the same errors, within its documented tolerance.

**Cause.** The search is exact for float32 costs, which cannot resolve a relative difference of 1e-8. A standardized or normalized
row was also rounded to float32 before the search.

**Fix.** The search takes a margin that covers the rounding of the rows, and returns every center within it. `Predictor` compares
those in float64, or all centers if there are more than seven. Sites now label with `Predictor`, so `assign` and `predict` give
the same labels and distances.

**Test.** `tests/interfaces/test_exact_labels.py`.

**Cost.** Distances, `exact_cost` and the digest of an assign job change in their last digits. On two threads of a busy host, in
three runs each, `assign` of 400,000 x 256 rows with k = 1,000 took 0.63 to 0.67 s instead of 0.52 to 0.54, and with cosine 0.64
to 0.67 instead of 0.57 to 0.60. 4,000,000 x 16 rows with k = 20 took 0.27 to 0.32 s instead of 0.14 to 0.18.
