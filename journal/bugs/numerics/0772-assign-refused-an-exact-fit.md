# `assign` refused a standardized job that fits its rows exactly

**Found by.** an independent test of the client fixes

**Symptom.** With six distinct rows, k = 6 and `--standardize`, it failed with `rounding_cost=9.7e-12, which is too much for
cost=6.9e-12`.

**Cause.** The check of [0767](0767-value-range-of-assign.md) exempted only a cost of 0. Standardized centers are rounded to
float32 and the rows are not, so an exact fit costs slightly more. The exemption also ignored merged values.

**Fix.** A site whose cost is within the precision of the centers reports no rounding cost, unless float32 merged distinct
values. That is the rule of a clustering job.

**Test.** `tests/interfaces/test_later_rows.py`: `test_assign_accepts_an_exact_fit_of_standardized_rows` and
`test_assign_refuses_a_cost_of_zero_from_merged_values`.

**Cost.** None.
