# A retry during a restore undid another holder's ingests

**Found by** an independent test of recent fixes. After a restore, a stale holder repeated an ingest without a key before the other holder was
accepted. That holder's later rows were replaced or dropped. Since [an earlier fix](1208-second-restore-applies-an-interrupted-drop.md), a second restore did not return them.

**Cause.** The restored catalog lacked the command that made this a late retry, so the unchanged partitions and the replacement took a new order.

**Fix.** While a restore is unconfirmed and another holder is not accepted, an ingest that changes no partition needs a new key. Only a new key stores its
order without a reservation. Keeping the old order instead would let a lost drop remove rows that were ingested again.

**Cost.** Such a retry, or a periodic copy of unchanged files, fails with `conflict` until the current leader has accepted the other holders.
Refusing it until `confirm-restore` failed the history tests, which repeat ingests after the acceptances.

**Tests.** `test_retry_during_a_restore_undoes_no_ingest_of_another_holder` and `test_restore_refuses_no_ingest_that_cannot_be_a_late_retry`.

**Second fix.** An ingest that also added a partition at its holder still gave stale contents a new order. Every ingest now [waits for the acceptances](1500-ingests-wait-for-acceptances.md),
which replaces the first fix. `test_stale_directory_with_a_new_day_undoes_no_ingest_during_a_restore` fails without that.
A retry beside [a disk that the coordinator cannot know](1345-retry-beside-an-unknown-disk.md) is still open.
