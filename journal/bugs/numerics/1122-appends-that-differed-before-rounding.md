# Appends that differed only before rounding were dropped

**Found by.** an independent test of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** Three files had equal features and the dates 20300111 to 20300113. The second and third appends were acknowledged as
repetitions.

**Cause.** Duplicate detection compared only float32 rows.

**Open.** [Two attempts](1001-holders-with-other-rounding-errors.md) compared the rounding errors, made copies count twice, and were undone.
Changing only the decision whether a keyless append is a repetition, and no digest, cannot be right either. With integer features, an export
of the 20300111 file through float32 has exactly the values of the true 20300112 file. The first must add nothing and the second its rows, and
only `--key` tells them apart. Separating only inputs that both have errors would still drop the second of the three dates, and was not built.
`test_appends_that_differ_only_before_rounding_each_count_once` is expected to fail.
