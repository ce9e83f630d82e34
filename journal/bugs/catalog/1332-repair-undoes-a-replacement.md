# Open: a repair during a restore undoes an acknowledged replacement

**Found by** an independent test of recent fixes. Both copies of the entry were damaged before the replacing holder was accepted.
The replaced and purged partition was current again.

**Cause.** A repair applies an unrecorded replacement only if its reservation survived, but a restore also loses that of a completed command.

**Tried, and undone.** Applying it also if the holder's version is acknowledged. That passed this bug's test, but lost acknowledged rows: if the other
holder's ingest after the restore also had the old partition, unchanged, the repair purged it in both sequences of acceptance. Only the damaged entry had
that ingest's order, so the history and the disks do not tell the cases apart. A partition that stays can be purged again; an erased one cannot be returned.
Storing that order on the disk [failed earlier](1208-second-restore-applies-an-interrupted-drop.md).

**Tests.** `test_repair_applies_an_acknowledged_replacement_that_a_restore_lost` is expected to fail, and has a passing control.
`test_repair_keeps_a_partition_that_was_ingested_again_after_a_lost_replacement` fails with that change.
