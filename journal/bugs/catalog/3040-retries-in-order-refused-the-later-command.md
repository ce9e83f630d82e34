# Retries in their original order refused the later command

**Found by** an independent test of the fixes to retries. Two keyed operations failed at a site. The second one's retry exited with 8, and the site kept the older rows.

**Cause.** A retry was checked at the position of its first attempt, but recorded at its own.

**Fix.** Its record has `first_attempt_index`, and the state keeps that order beside the one for concurrent commands. A repetition without effect keeps its earlier position.

**Test.** `RetriesInTheirOriginalOrderCompleteAMissedSite`.

**Cost.** One optional field, and 16 bytes per name in memory. An ingest without a key counts as new at a site that it had failed at, since the same paths have other rows each night. The keyed retry after it is refused, and needs a new key.
