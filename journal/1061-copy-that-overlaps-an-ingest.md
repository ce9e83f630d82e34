# A holder's copy undid an ingest that it overlapped

**Found by** an independent check of recorded histories. One holder replaced a partition. Meanwhile another started to copy the old
contents. Both exited with 0, and jobs read the old rows. A copy of an earlier `--replace` likewise dropped a new partition.

**Cause.** A copy takes a new order, so that it prevails over an interrupted command. It was compared with the catalog only at its start.

**Fix.** The catalog applies the rule for late retries again when it merges an unacknowledged record: a repetition changes no partition.
The copy is normally refused before its manifest is written.

**Test.** `test_copy_does_not_undo_an_overlapping_ingest`.

**Open.** If the copy's manifest was written first, a restore of the job store replays it as the later command. Applying the rule to
acknowledged records too was rejected: a holder's keyless copy of contents that a new `--key` brought back looks the same, and would be lost
if the other disk is. One case of `test_restore_keeps_the_ingest_that_a_copy_overlapped` is marked as expected to fail.
