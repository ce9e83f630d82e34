# A holder's copy undid an ingest that it overlapped

**Found by** an independent check of recorded histories. One holder replaced a partition. Meanwhile another started to copy the old
contents. Both exited with 0, and jobs read the old rows. A copy of an earlier `--replace` likewise dropped a new partition.

**Cause.** A copy takes a new order, so that it prevails over an interrupted command. It was compared with the catalog only at its start.

**Fix.** The catalog applies the rule for late retries again when it merges an unacknowledged record: a repetition changes no partition.
The copy is normally refused before its manifest is written.
If the manifest was written first, a restore of the job store would replay the copy as the later command. The holder therefore
[rolls it back](1147-refused-ingest-is-partly-applied.md): at once, or in its next command if the copy was interrupted.

**Tests.** `test_copy_does_not_undo_an_overlapping_ingest` and `test_restore_keeps_the_ingest_that_a_copy_overlapped`.

**Open.** If the job store is restored between the interruption and the rollback, and the copy's holder is accepted first, no disk shows the overlap.
Applying the rule to acknowledged records too was rejected: a holder's keyless copy of contents that a new `--key` brought back looks the same, and would be lost
if the other disk is. One case of `test_restore_before_the_rollback_of_an_interrupted_copy_keeps_the_ingest` is marked as expected to fail.
