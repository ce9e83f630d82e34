# Open: a new leader forgets a `site-retire` that preceded `confirm-restore`

**Found by** a lead from reading the restore detector, shown on the real programs. The site stays retired, but jobs wait for its
dead node, by name, until `site-retire` is repeated or the node is removed.

**Cause.** Only the leader's memory shows that the retirement is newer than the restore.

**Why it is open.** Storing that fact was rejected from the code. A backup from before the confirmation would have it too, and
the store already counts as restored, so nothing tells a restore of that backup from a change of leader. Jobs would then silently omit a site
that had returned, which is worse than waiting.

**Test.** `test_repeated_retirement_outlives_a_change_of_leader_before_the_confirmation` is expected to fail.
