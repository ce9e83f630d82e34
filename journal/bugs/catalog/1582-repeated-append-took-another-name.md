# A repeated purge erased a repeated append

**Found by** an independent test of the operator's tools. After a disk backup, `+00000003` was appended and `+00000002` purged. The disk was restored and
accepted, and both commands were repeated. The site had 1,000 of 3,000 rows.

**Cause.** The acceptance omitted both partitions, so the repeated append became `+00000002`.

**Fix.** The catalog sends the name and digest of each lost append, from its revocations. An append of those rows takes that name if it is free.
Of several such names, it takes the next in sequence, or else the first. Rows that were ever purged are numbered as before.
Unlike the change that [1200](1200-repeated-lost-append-counted-twice.md) reverted, this reserves no name: other rows still take a lost one.

**Rejected.** Never reusing a purged name: a repeated append would then escape the repeated purge of its own former name.

**Cost.** Protocol version 8. Each command receives one entry for each lost append. If the same rows were lost under several names, a repetition
may take the wrong one of them.

**Tests.** `test_repeated_purge_spares_a_repeated_append` and `test_appends_that_were_repeated_in_another_order_count_once_if_their_disk_returns`.
