# A lost replacement could not be repeated

**Found by** an independent test of the operator's tools. A restored disk lacked a `--replace` that had only removed a day. The acceptance returned
that day, and the repeated command was refused as a late retry.

**Cause.** An acceptance erased the superseded replacements only if it lost a current partition.

**Fix.** It also erases that of a stored removal if it returns a partition which that removal covers.

**Cost.** Until it is repeated, that replacement counts as new, as after any other accepted loss.

**Test.** `test_replacement_that_only_removed_a_partition_can_be_repeated`.

**Open.** A lost keyed ingest whose rows a later lost command dropped is still refused. Its repetition equals a late retry, and accepting an empty disk
would let such a retry return any rows that were ever dropped. The refusal is safer, and a new `--key` passes.
`test_keyed_ingest_whose_rows_a_lost_command_dropped_can_be_repeated` is marked as expected to fail.
So is the keyed case of the first test: the check for late copies refuses a `--replace` with a used key that would only drop partitions.
Untried: erase that key too.
