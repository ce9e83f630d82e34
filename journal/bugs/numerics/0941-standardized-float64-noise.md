# A fit in the process standardized float64 noise

**Found by.** an independent test of the clients

**Symptom.** A sum of shares, 1 ± 1e-16, got the scale 7e-17, and the clusters had 9.3 times the cost.

**Cause.** Only a scatter of exactly 0 counted as constant.

**Fix.** As in `StandardScaler`, a column is constant if its deviation is within the error bound of its float64 mean.

**Test.** `tests/interfaces/test_in_process_precision.py`: `test_column_with_only_float64_noise_is_not_scaled`.
