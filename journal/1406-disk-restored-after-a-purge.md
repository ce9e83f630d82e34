# A disk that was restored after a purge kept the rows until its next command

**Found by** an independent test of recent fixes, at a site without replicas.

**Cause.** The coordinator does not notify a site's only holder, nor a holder that has confirmed the purge to this leader. It does not learn of a restored disk.

**Fix.** A disk is restored while its daemon is stopped. At its start, the daemon asks for each dataset's recorded version, and erases the purged partitions of a dataset
that lacks it. It retries while no coordinator answers or a restore of the job store is unconfirmed. `site-collect` waits for the lock of such a dataset instead of skipping it.

**Rejected from the code.** A whole collection at the start would also record or roll back interrupted commands. Notifying every site that has a purge would add traffic
to each change of leader, and still miss a later restore.

**Cost.** One request per dataset and replica at each start of a site.

**Tests.** `test_purge_reaches_the_older_disk_of_the_only_holder` and the two after it.
