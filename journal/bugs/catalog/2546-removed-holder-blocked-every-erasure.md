# A removed holder kept every purge pending

**Found by** an independent test of the operator's tools. After a holder had left the configuration, every purge of its sites stayed pending, also of rows that it never had.

**Cause.** A purge marks every recorded holder, and the leader calls only the configured ones.

**Fix.** The listing of pending purges has only configured nodes, as it already had for relays. The purge itself still names a removed holder that had any of the purged partitions.
The mark stays, so a node that returns is pending again and erases the rows.

**Test.** `test_a_removed_node_is_neither_a_holder_nor_pending_in_a_purge`.

**Cost.** The operator must erase a removed node's disk, like a backup. The procedures now say so.
