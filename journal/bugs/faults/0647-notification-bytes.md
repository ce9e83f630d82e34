# Bytes that carried drops to replicas were reported nowhere

**Found by** the history checker: with replicas, the metered bytes exceeded the reports of 4 of 14 jobs. Replicas were
then taken out of the metered runs.

**Cause.** The holder notifier's calls belong to no job. In a test with one drop and no job, the bytes of its call equal
the emulator's count exactly.

**Fix.** The leader logs a bound before each call and the count after it. Charging running jobs would count a call
several times or never. Metered runs have replicas again, and the checker requires the emulator's count to equal the
report plus the logged calls, each of which has a limit.

**Test.** `test_log_accounts_for_every_byte_that_carries_a_drop_to_a_replica`, and the history `metered_nights`.

**Cost.** Two log lines per notification.
