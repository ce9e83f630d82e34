# `--allow-precision-loss` was ignored, and a tiny column was a constant

**Found by** an independent test of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A job was refused although every site had passed the option, if one site had no fill value | The option waived only the errors of ingest. That site's partition got an origin, and the job counted its own rounding of it | The partition records the option, and the job's estimate covers only the other rows' share |
| With `--standardize`, a column of 1e-50 and 2e-50 was read as constant | It rounded to 0, so its scale was 1 and its measured errors were negligible | A column of zeros that has errors is refused by name |

An origin cannot keep such a column, since the differences underflow too, and a scale per partition would change every stored format for values that no measurement has.
Rows that an earlier release ingested with the option must be ingested again to get the first fix.

**Tests.** `test_float32_limits.py`.
