# A restore lost rows at a site whose catalog entry was once damaged

**Found by** an independent test of the operator's tools. After the restore steps, a job was done with 201 of 1,201 rows,
and the holder deleted the others.

**Cause.** A holder's first acceptance at a rebuilt entry recorded its version, but applied none of its commands.

**Fix.** Its commands are merged by their orders. Only contents that the history shows as removed before the damage are
withheld. They return if any holder's record shows that they were ingested again after that removal.

**Test.** The tests named `test_restore_*` in `test_accepted_holders.py`.

**Cost.** Two fields in a site's entry. An acceptance at a rebuilt entry reads the site's history.
