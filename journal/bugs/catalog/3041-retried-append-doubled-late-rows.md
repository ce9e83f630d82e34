# A retried append added late rows to a corrected day

**Found by** an independent test of the fixes to retries. The append had failed at that site, and the correction had its rows.

**Cause.** The retry checked only the append's own name.

**Fix.** It is refused if a later command has dropped its target or replaced the target's rows, or if an operation that named the target here did so at another site. The target's first ingest refuses nothing.

**Test.** `RetriedAppendAddsNoRowsToACorrectedDay`.

**Cost.** If the correction lacks the late rows, the append needs a new key, as at the other sites.
