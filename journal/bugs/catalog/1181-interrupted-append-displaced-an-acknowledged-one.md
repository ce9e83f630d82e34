# After a restore, an interrupted append displaced the acknowledged one with its name

**Found by** an independent test of the replicas. If the holder of the interrupted append was accepted first, every `site-accept` at the other was refused.

**Cause.** The catalog could not tell an accepted, interrupted append from an acknowledged one, and refuses two acknowledged appends of one name.

**Fix.** The acceptance marks the partition as `is_unacknowledged`, and an acknowledged append of its name prevails in either sequence.
Any other record that lists it, such as a retry's, clears the mark. The manifest's `is_interrupted` cannot serve as the mark, since it stays after an acknowledged retry.

**Test.** `test_acknowledged_append_keeps_the_name_of_an_interrupted_one`.

**Still open.** If the interrupted append was recorded without effect before the restore, its disk shows it as acknowledged, and the second acceptance is refused
(`test_interrupted_append_that_was_recorded_without_effect_blocks_no_acceptance`). Storing that outcome in the manifest is untried.
