# A purge did not know a dropped append

**Found by** an independent test of the catalog. At a holder that never had the append, the purge said that the site never had it.

**Cause.** The former names of [0614](0614-purge-of-a-lost-partition.md) came from the earlier contents of named partitions only.

**Fix.** The catalog keeps those of appends too ([0623](0623-key-known-to-one-holder.md)).

**Test.** `test_purge_at_a_holder_that_never_had_a_dropped_append_erases_it`.
