# A restore lost a retirement's purge

**Found by** an independent test of the operator's tools. After a restore of the job store and a later one of the site's disk, the
purged rows were in jobs again.

**Cause.** A holder reported only the purges of its own commands, and a retirement is no holder's command.

**Fix.** When the catalog lacks a holder's acknowledged version, the holder also reports the contents that it erased by following
the catalog. They are purged again, unless a later command stored them.

**Test.** `test_purge_of_a_retirement_outlives_a_restore`.

**Cost.** One field in a holder's record.

The retirement itself is [still lost](1040-restore-undid-a-retirement.md).
