# A purge never reached a disk that was restored from an older copy

**Found by** an independent test of the operator's tools. `site-retire --purge`, or a purge at another holder, exited with 0, and the rows stayed.

**Cause.** A holder that lacks its recorded version collects nothing, since unlisted files may belong to a lost manifest. Its error
also ended the node's request, so the node's other sites followed no purge either.

**Fix.** Such a holder removes the files and labels of the partitions that the catalog has purged, and then reports its error as before. It commits
no version, which could pass for a successor of the recorded one. It spares contents that are later than their purge, since the disk may
instead be newer than a restored job store. A node continues with its other sites after one site's permanent error.

The catalog may never have listed an interrupted ingest. A retirement's purge spares nothing, so the holder erases such an ingest if its order is lower.

**Open.** After any other purge, the holder keeps those rows until `site-accept`. The coordinator repeats its request once a minute until then.
An `ingest --purge` spares its own contents without changing their order on disk, and the catalog stores it like the purge of a drop. A trial erased by order only if
the site had no current, superseded or lost contents of that name that were unpurged. It passed for `drop-partition` and `--replace`, but erased the only copy of spared rows
after a retirement and a return with an empty disk: the case `empty_return` of `test_older_disk_keeps_an_interrupted_ingest_that_a_purge_spared`.
One case of `test_purge_reaches_an_interrupted_ingest_on_an_older_disk` is expected to fail.

**Tests.** `test_older_disk_purges.py`.
