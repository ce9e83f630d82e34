# A late replica could not serve a job after a drop

**Found by** an independent test of the jobs. In the nightly recipe the replica ingests a day after the job's selection.
After the next night's drop, with the first holder down, `rerun` and `assign` were refused, although the replica still
stored the version.

**Cause.** A late holder was added only if its current partitions contained the whole selection.

**Fix.** It must list only those that the site still has. The holder checks the selection's digest, so one that never had
the others fails its call, and the relay uses the next.

**Test.** `test_assign_uses_it_after_a_drop_of_a_selected_partition`.

**Cost.** Failed calls to a holder that never had the selection.
