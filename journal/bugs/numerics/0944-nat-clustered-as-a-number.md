# NaT was clustered as a number

**Found by.** an independent test of the clients

**Symptom.** A datetime64 array with `NaT` gave a center at -9.2e18.

**Cause.** The conversion to float64 reads `NaT` as the least int64.

**Fix.** `NaT` in a datetime64 or timedelta64 array is refused with its row and column.

**Test.** `tests/interfaces/test_in_process_precision.py`: `test_nat_is_refused_with_its_row`.
