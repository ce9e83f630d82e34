# A repair extended a purge of release 6a70870 to later rows

**Found by** an independent test of recent fixes. Both copies of the entry were damaged. `site-accept` then erased replaced rows
of that name, which a job had pinned and nobody had purged.

**Cause.** The holder's record repeats all of its purges, and job store version 2 stored no orders in the history, so every lifetime counted as earlier.
Accepting an older disk did the same without any damage.

**Fix.** If the catalog has already applied such a purge, `infer_missing_orders` gives its order to the lifetimes that began once its contents had ended.

**Cost.** After a repair, contents that only another holder had between those and the purge count as purged once that holder is accepted, if it had followed the purge.

**Test.** `test_repair_applies_a_stored_purge_to_no_later_rows`. In a check with release 6a70870 and two holders, a repair, a restore from before the purge,
and both together each left four earlier contents purged and two later ones stored, in both sequences of acceptance.
