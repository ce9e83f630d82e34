# A purge never reached a disk that was restored from an older copy

**Found by** an independent test of the operator's tools. `site-retire --purge`, or a purge at another holder, exited with 0, and the rows stayed.

**Cause.** A holder that lacks its recorded version collects nothing, since unlisted files may belong to a lost manifest. Its error
also ended the node's request, so the node's other sites followed no purge either.

**Fix.** Such a holder removes the files and labels of the partitions that the catalog has purged, and then reports its error as before. It commits
no version, which could pass for a successor of the recorded one. It spares contents that are later than their purge, since the disk may
instead be newer than a restored job store. A node continues with its other sites after one site's permanent error.

**Open.** The holder keeps rows that the catalog never listed until `site-accept`. The coordinator repeats its request once a minute until then.
Erasing by the purge's order alone was rejected without a trial: an `ingest --purge` keeps its own contents without changing their order on disk, so that could erase the
only copy of acknowledged rows. One case of `test_purge_reaches_an_interrupted_ingest_on_an_older_disk` is expected to fail.

**Tests.** `test_older_disk_purges.py`.
