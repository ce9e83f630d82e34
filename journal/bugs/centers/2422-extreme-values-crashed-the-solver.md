# Extreme values crashed the solver

**Found by** an independent test of disk faults, and for the weights by the new property test.

**Symptom.** After a relay had sent a damaged row, the coordinator crashed, and again at every start.

**Cause.** A squared distance overflowed, so the row had no second center, and relocation indexed by it. An extreme weight likewise gave a warm start a split without a direction.

**Fix.** `value_range.h` states the range in which the arithmetic is finite. Rows are checked when they become a sample, and a refinement round's sums when they become means. Otherwise the job fails with `invalid_argument`.
Ingest's limits on values and weights are far inside that range. Callers that only need a row's nearest center got a valid label for any value, and have no check.

**Tests.** `ValueRangeTest` runs jobs, `recluster`, segment matching and the search on extreme values: 200 seeds each, and once 2,000. `SampleWithValuesOrWeightsOutOfRangeIsAnError` covers the entry.

**Cost.** One more pass over each sample, which was not timed.
