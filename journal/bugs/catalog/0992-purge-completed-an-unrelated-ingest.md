# The purge of another partition completed a replica's interrupted first ingest

**Found by** an independent test of the catalog's fixes. With no command at the replica, its 105 rows replaced a partition
of 1,000, and jobs were refused.

**Cause.** At a site with any purge, a [notified node](0628-purge-misses-an-interrupted-ingest.md) recorded its interrupted version.

**Fix.** It does so only if it must remove a partition, or if a later purge names one that the version added. The holder's
next command still completes the interrupted one.

**Test.** `test_purge_of_another_partition_completes_no_interrupted_first_ingest`.

**Cost.** The catalog's reply to a holder has a name and an order for each purged name, instead of one flag.
