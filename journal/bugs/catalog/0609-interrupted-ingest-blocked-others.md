# An interrupted ingest after an accepted loss blocked all others

**Found by** a review of the code. Each later ingest was refused until another `site-accept`.

**Cause.** After an acceptance, the catalog takes only the version that directly follows, and the next ingest reported
two.

**Fix.** A command first records the interrupted version.

**Test.** `test_interrupted_ingest_after_an_accepted_loss_blocks_no_other`.
