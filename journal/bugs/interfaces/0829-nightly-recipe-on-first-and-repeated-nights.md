# The nightly recipe failed on its first nights, and the example on a repeated one

**Found.** An independent test of the clients. The commands of docs/nightly.md failed with an empty `$LAST_JOB`, and on
dropping a day that was never ingested. `nightly.py` gave `conflict` when a night was repeated after the previous one
had been redone.

**Cause.** The commands assumed a full window. The example took its warm start from the previous night's report each
time, so one key came with two sets of parameters.

**Fix.** The commands omit the options and the drop where they do not apply. The example takes the warm start from the
job that has its key, if there is one.

**Test.** `tests/interfaces/test_nightly_recipe.py` and `test_nightly_example.py`.

**Cost.** None.
