# Open: a repair during a restore undoes an acknowledged replacement

**Found by** an independent test of recent fixes. Both copies of the entry were damaged before the replacing holder was accepted.
The replaced and purged partition was current again.

**Cause.** A repair applies an unrecorded replacement only if its reservation survived, but a restore also loses that of a completed command.

**Untried.** Applying it also if the holder's version is acknowledged.

**Test.** `test_repair_applies_an_acknowledged_replacement_that_a_restore_lost` is expected to fail, and has a passing control.
