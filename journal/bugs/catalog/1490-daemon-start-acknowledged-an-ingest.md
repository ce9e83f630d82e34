# A daemon's start acknowledged a killed ingest

**Found by** an independent test of the fix in [1221](1221-keys-from-before-the-upgrade.md), which caused it. After a purge, that ingest's retry returned the rows.

**Cause.** The start repeated the record of the newest version, and every record writes the acknowledgment.

**Fix.** That fix was undone, so a daemon's start records nothing.
