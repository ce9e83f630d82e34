# A keyed retry undid a correction that had changed nothing at its site

**Found by** an independent test of the fix of 3040. A keyed `--all-sites` ingest of wrong rows missed a site. A correction without a key then confirmed that site's original rows. The keyed retry replaced them with the wrong ones.

**Cause.** A command without a key and without an effect counted as a retry whenever the site had seen it before, so it held against nothing.

**Fix.** An operation with new parameters is no retry, and is recorded at its own position. The first version held only if another site had committed before, which the test showed.

**Open.** A correction without a key at the paths of an earlier operation, or by a local command, still equals a retry. Both are strict expected failures. Counting them as new would refuse a keyed correction's retry after every plain retry of the original ingest.

**Test.** `test_keyed_retry_keeps_a_later_correction_that_changed_nothing_at_the_failed_site`.
