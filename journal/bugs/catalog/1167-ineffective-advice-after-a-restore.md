# After a restore, the advice of a refused `site-accept` had no effect

**Found by** an independent test of the fixes for restores. It advised `site-collect` at a replica that had already collected the rows.

**Cause.** The restored catalog still lists them there, and `site-collect` records nothing before `confirm-restore`.

**Fix.** The message names `site-accept` at that holder for this case. The refusal stays: only that disk shows whether the rows would
[count twice](0980-unchecked-rows-of-a-returned-site.md).

**Test.** `test_refusal_after_a_restore_names_the_step_for_a_replica_that_has_collected`.
