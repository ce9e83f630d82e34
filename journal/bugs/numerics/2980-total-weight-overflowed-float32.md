# A total weight beyond float32 failed without a cause

**Found by** an independent test. With weights of 3·10³⁸ at d = 40, a job ended with "cannot use total=inf at index=0".

**Cause.** Ingest checks each weight, but a result stores each anchor's total weight as float32.

**Fix.** A job whose total weight exceeds 10³⁷ is refused after its measurement, with the remedy. Wider totals would change the stored results, for weights that a common divisor makes equivalent.

**Cost.** Such jobs were done at d = 3, and are now refused too.

**Open.** Weights that differ by a factor of about 10³³ or more can still end a job with "cannot cluster a row with scaled value"; 10³² passed. From the code, the noise that a row's encoding may have grows without limit as its weight falls.

**Tests.** `test_total_weight_near_the_range_of_float32_is_exact_or_refused_by_name`, and the expected failure `test_job_accepts_weights_that_differ_by_37_orders_of_magnitude`.
