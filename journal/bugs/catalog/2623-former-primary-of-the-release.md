# A former primary from before the upgrade took over

**Found by** an independent test of the fix. Jobs that were done after the upgrade read as `failed`.

**Cause.** The release's entries name no server, so its former primary counted as a backup that has never led.

**Fix.** A replica whose last entry names no server stands by if its timeline is below the last recorded one.

**Cost.** A base backup from before both the upgrade and a promotion needs `catalog-recover`. The original of a clone on the same timeline still looks like a backup.

**Tests.** `TimelineTest.ReplicaWithoutARecordedServerStandsByOnlyAfterAPromotion`.
