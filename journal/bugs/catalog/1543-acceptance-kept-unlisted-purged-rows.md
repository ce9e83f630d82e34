# `site-accept` kept an older disk's interrupted ingest of a purged partition

**Found by** a developer's test for [1242](1242-purge-missed-an-older-disk.md). Another holder had run `drop-partition --purge`. The rows were still stored when the acceptance exited with 0.

**Cause.** An acceptance followed the catalog only if the disk had contents that the catalog lists as purged.

**Fix.** It also does so for contents that the site lacks and that precede a purge, as `site-collect` does, unless a restore is unconfirmed.

**Test.** The case `drop-True` of `test_purge_reaches_an_interrupted_ingest_on_an_older_disk`.
