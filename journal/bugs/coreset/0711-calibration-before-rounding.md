# Rounding to float32 undid calibration

Amends 0202. **Found by** a review of the code, after an accuracy suite measured 1.003 ε on clusters three float32 values wide.

**Cause.** A decoded row was rounded to float32 before calibration and again after it, which undoes a small shrinkage.
`limit_noise_cost` worked around that by quantizing such rows more finely, with two constants and a loop without a bound.

**Fix.** A row is decoded in float64, calibrated and rounded once, which is stored coreset format 3. The labeling pass also rounds
each row at the expected scale, and calibration removes the cost that this restores. `limit_noise_cost` is deleted. Results of
formats 1 and 2 decode to the same bytes as before.

**Tests.** `CalibrationTest.RoundedRowsKeepUnderAFifthOfTheNoiseCostAtAnyClusterWidth`, and `tests/stored_formats`.
