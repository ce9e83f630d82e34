# An accepted loss forgot used keys

**Found by** a review of the code. After `site-accept` of a lost partition, a late copy under a used key undid a replacement.

**Cause.** Keys were stored in the current and superseded partitions. An acceptance erases some of those, so that lost commands can be repeated.

**Fix.** The catalog lists the keys separately. An acceptance forgets only that of a lost append, which covers no other partition.

**Tests.** `test_key_stays_used_after_an_accepted_loss`; `test_lost_ingest_of_earlier_rows_can_be_repeated_with_its_key` guards the repetition.
