# A stored job of release 0.1.0 reported that no row had changed

**Found by.** a review of the code

**Symptom.** The report of a warm job of that release had `changed_row_share` 0.

**Cause.** That release did not measure the share, and the missing field was encoded as its default.

**Fix.** The member is `null` for a result without the solver's statistics, which that release lacks too.

**Test.** `ApiJsonTest.ChangedRowShareIsNullForAResultThatNeverMeasuredIt`.

**Cost.** None.
