# A coordinator led on an unmounted volume

**Found by** an independent test of operations. The coordinator created an empty SQLite file, and every done job read as `failed`. After the mount, the original stood by, and returning to it lost the jobs in between.

**Cause.** An empty job store counted as an operator's replacement.

**Fix.** The log records the file's mount point. See decision 2963. The check precedes the seal.

**Cost.** A coordinator that continues without a lost volume needs `catalog-recover --discard-successor`.

**Test.** `test_unmounted_job_store.py`.
