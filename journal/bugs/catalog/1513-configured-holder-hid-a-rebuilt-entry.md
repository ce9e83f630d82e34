# Open: a disk backup applies a refused ingest during a restore and a repair

**Found by** an independent test of recent fixes. During a restore, with a damaged catalog entry, the acceptance of a disk backup let a refused ingest replace acknowledged rows.

**Cause.** The detection of refused versions recognized a rebuilt entry by the holder's absence from `recorded_orders`. The
[wait for acceptances](1500-ingests-wait-for-acceptances.md) adds every configured holder there, with order 0.

**Open.** That detection has since been undone, so this is a case of [an older bug](1341-backup-applies-a-refused-replacement.md), whose entry names the tests.
A new attempt must treat order 0 as absent.
