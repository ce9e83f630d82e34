# An empty mount point, or a former host, passed for the disk

**Found by** an independent test of the operator's tools. A site started before its volume was mounted, and confirmed a purge whose rows stayed on the volume. After the mount, jobs were refused until a restart.
They were also refused after a moved site's former host had started once.

**Cause.** The catalog knew one state per holder, whichever directory had reported last, and the daemon noticed only a missing marker, not another one.

**Fix.** Listings [identify their directory](../../decisions/catalog/2704-identity-of-a-sites-directory.md). The daemon synchronizes whenever that changes, and so does the leader's call after any change in the log.

**Cost.** `HolderChange` has three new fields. A new marker costs two log entries per dataset and one notification. After a site gets another host or directory without a copy of the old one,
purges of the old disk's partitions are pending until `site-collect --forget-former-disks`.

**Tests.** The last four of `test_directory_ownership.py`.
