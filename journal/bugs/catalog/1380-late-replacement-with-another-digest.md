# A late retry of `--replace` dropped later partitions

**Found by.** an independent test of the second attempt in [1001](../numerics/1001-holders-with-other-rounding-errors.md)

**Symptom.** Rows of 20300111 replaced a site's, and the same rows with 20300112 replaced those as a named partition. A late retry of the first
command was accepted, and dropped an unrelated partition too.

**Cause.** An input's digest depended on the site's state. The named partition had taken the first input's digest, so the retry got a new one.

**Fix.** The attempt is undone: a digest depends only on the input.

**Test.** `test_late_replacement_spares_a_partition_of_equal_float32_rows`.
