# An exact fill value refused an exact fit

**Found by.** an independent test of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** A job with k = 3 on the values 9.99, 19.99 and 10⁸ was refused for rounding.

**Cause.** The [rule for merged integers](0947-values-merged-across-files.md) combined the errors of the small values with the magnitude of
the large one.

**Fix.** A merged integer has an error of at least 1. The rule applies only if the column's squared errors reach that of such a row with 1%
of the mean weight.

**Test.** `tests/interfaces/test_rounding_offsets.py`: `test_exact_fit_of_prices_and_an_exact_fill_value_is_accepted`.
