# A manual replica became evictable through its repair

**Found by** an independent test of the fix. A replica's registered file was inaccessible for 10 s, and a lower copy count later removed the replica.

**Cause.** The planner ignored an unassigned holder without an undamaged copy. It then assigned the same node as a new holder.

**Fix.** A holder with a damaged copy stays a candidate, and is repaired without an assignment.

**Test.** `test_a_replica_stays_manual_after_its_repair`.

**Cost.** None. A replica whose whole directory is emptied has no copy left, and the cluster treats it like any other node.
