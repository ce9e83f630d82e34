# A keyed append doubled the rows that the holder had copied without the key

**Found by** an independent test of the catalog.

**Cause.** The key was looked up only in the holder's manifest.

**Fix.** An append also looks among the catalog's current partitions. A partition without a key takes that of its copy.

**Test.** `test_keyed_append_adds_nothing_at_a_holder_that_stored_its_rows_without_the_key`.
