# The coreset of a fit in the process was rounded

**Found by.** an independent test of the clients

**Symptom.** On float64 rows with a Unix-time column, `coreset_points_` had 3.6 times the cost of the data.

**Cause.** The solver and its rounding check worked on the rows minus an origin, but the coreset was the raw rows rounded to
float32. The transformed rows of a standardized or cosine fit were rounded too.

**Fix.** The coreset is the clustered rows in their own type.

**Test.** `tests/interfaces/test_estimator_input.py`: `test_coreset_of_float64_rows_with_an_offset_has_their_cost`.

**Cost.** `coreset_points_` of such a fit is float64, and twice as large, unless the rows are float32 and not transformed.
