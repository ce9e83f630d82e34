# The documented remedy for exchanged rows was refused

**Found by** an independent test of the fix. Two sites exchanged rows in a snapshot that a third site committed. After the advised drops, the repeated call was refused as superseded.

**Cause.** The advised drop follows the call's first commit, and cannot be told from a deliberate one.

**Fix.** The first error and the manual say to pass a new key after the drop.

**Test.** `test_exchanged_rows_are_ingested_after_the_steps_that_the_error_advises`.

**Cost.** None.
