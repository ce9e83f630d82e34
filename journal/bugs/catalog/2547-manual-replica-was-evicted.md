# A manual replica was removed as surplus

**Found by** an independent test of the core. A replica was ingested at a node that the cluster had already assigned to the site, and a lower copy count removed it.

**Cause.** An eviction removes all copies of an assigned holder, and the ingest did not end the assignment.

**Fix.** An ingest that is not part of an operation ends the assignment in its own entry. The cluster still keeps that holder complete.

**Test.** `test_a_replica_at_an_assigned_holder_is_never_surplus`.

**Cost.** That holder's automatic copies of the site stay too.
