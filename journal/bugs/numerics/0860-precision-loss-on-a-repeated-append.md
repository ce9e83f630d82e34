# A repeated append ignored --allow-precision-loss

**Found by** an independent test of the clients.

**Symptom.** After a job was refused for float32 rounding, the append was repeated with `--allow-precision-loss`. It added
nothing, and jobs stayed refused.

**Cause.** The option acts by storing no rounding errors, and a repeated append stored nothing.

**Fix.** It removes the rounding errors of each partition whose files it repeats, in a new version.
[0882](0882-fill-values-in-upgraded-rows.md) covers rows from format 1.

**Tests.** `test_repeated_append_applies_allow_precision_loss`.

**Cost.** None.
