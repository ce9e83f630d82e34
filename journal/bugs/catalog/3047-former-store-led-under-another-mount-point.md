# A former SQLite file took over under another mount point

**Found by** an independent test of the fixes to retries. So did one that had last led before entries had mount points. Its successor's done job then read as failed.

**Cause.** The mount point was compared as part of the file's identity.

**Fix.** The search for a former store ignores it.

**Test.** `FormerFileStandsByUnderAnyMountPoint`.

**Cost.** None.
