# One paused node delayed purges at healthy holders

**Found by** an independent test of recorded histories. With four datasets and a paused replica, a replica in another region
kept purged rows for 79 s instead of 0.9 s.

**Cause.** The leader notified one dataset at a time, and waited for every call's progress timeout at every relay.

**Fix.** Each node's call runs in its own task, and the leader starts others meanwhile. A node has one call at a time. A call
older than a second no longer counts toward the limit of 16.

**Test.** `test_paused_holder_delays_no_purge_at_another_node`.

**Cost.** One thread for each node that does not answer, until its call times out.
