# Adoption waited for its own import

**Found by** an independent test of the operator's tools. An upgrade first ran with the wrong job store. After the remedy that the error names, `site-accept --adopt` failed for ever, and only `--discard` worked.

**Cause.** Commands wait until every holder has reported its conversion. This one had reported it to the first log, and a diverged holder reports nothing.

**Fix.** An adoption does not wait: imports complete only the rules for retries, which it does not use. An import that leaves undecided objects also records in the view which of them were current.
The others are bound to the removed partitions with their name and digest, so pinned rows neither return nor are deleted.

**Cost.** None.

**Test.** `test_rows_are_adopted_after_a_first_upgrade_with_the_wrong_job_store`.
