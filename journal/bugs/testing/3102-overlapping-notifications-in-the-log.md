# The log did not pair the two lines of overlapping notifications

**Found by** repeating the job history on an overloaded host: `byte_count` reported a notification of 4,276 bytes in 2 ms, where 4,096 are allowed.

**Cause.** The coordinator notifies a holder once per dataset, concurrently, and its log named only the node. The checker assigned each `ended` line to the node's last `started` line.
Four calls had lasted 4 s each, and their heartbeats were within the limit for that duration. The overwritten entries also lost their bytes, which the comparison with the link emulator uses.

**Fix.** Both lines have a `call_id`, by which the checker pairs them. The limit is unchanged.

**Test.** `test_overlapping_notifications_of_one_node_keep_their_own_durations`.
