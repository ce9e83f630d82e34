# A fit in memory merged large integers

**Found by.** an independent test of the clients

**Symptom.** Three groups of int64 values near 2⁶², 100 apart, gave one center and a cost of 0.

**Cause.** Arrays and tables were converted to float64 before any rounding was measured.

**Fix.** The conversion keeps its errors, and the fit applies a job's rounding check to them. float64 centers cannot separate such
groups, so the fit is refused. Nanosecond times in wide or constant groups are accepted.

**Test.** `tests/interfaces/test_in_process_precision.py`: `test_integers_that_float64_merges_are_refused`.

**Cost.** Input with such integers takes 4 more bytes per value.
