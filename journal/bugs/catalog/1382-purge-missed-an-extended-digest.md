# A purge missed an append of the same rows in other files

**Found by.** an independent test of the second attempt in [1001](../numerics/1001-holders-with-other-rounding-errors.md)

**Symptom.** Two files of 20300112 replaced the same rows of 20300111, and were compacted into a named partition. Its purge left the two files'
rows, and did not list their job.

**Cause.** Only the unnamed partition's digest covered the rounding errors, so equal rows had two digests.

**Fix.** The attempt is undone: a digest depends only on the input.

**Test.** `test_purge_covers_an_append_of_the_second_date_in_other_files`.
Both dates count as the same contents again, so
`test_purge_spares_a_replaced_append_of_another_date` is expected to fail.
