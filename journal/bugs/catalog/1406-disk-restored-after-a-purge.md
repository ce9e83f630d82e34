# Open: a disk that is restored after a purge keeps the rows until its next command

**Found by** an independent test of recent fixes, at a site without replicas.

**Cause.** The coordinator does not notify a site's only holder, nor a holder that has confirmed the purge to this leader. It does not learn of a restored disk.

**Tried, and undone.** `0415525` erased them when the daemon started. An independent test showed that this also erased a disk that was restored just before
the job store, and the only copy of rows under a wrong job store. Losing rows without a command is worse, and such a disk needs `site-accept` anyway.

**Rejected from the code.** Notifying every site that has a purge would add traffic to each change of leader, and still miss a later restore.

**Test.** One case of `test_purge_reaches_the_older_disk_of_the_only_holder` is expected to fail; the other shows that `site-collect` erases the rows.
