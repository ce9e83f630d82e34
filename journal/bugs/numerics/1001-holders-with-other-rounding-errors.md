# Holders of one digest had different constants

**Found by.** a review of the fix in [1000](1000-refused-constant-column.md)

**Symptom.** A replica replaced a partition that had the date 20300132 by the same rows with 20300133. The site's own node still answered,
and the centers had 20300132.

**Cause.** Both partitions have the same float32 rows, and so had one digest. The catalog knows holders only by digest.

**Attempt, undone.** Ingest recorded a checksum of the rounding errors' integer parts, and the digest covered it after a collision. An
independent test showed that this was worse: a CSV export or float64 copy of values above 2²⁴ has other errors, so the same rows counted
twice or were refused at a replica (`tests/interfaces/test_rounded_copies.py`). Covering the checksum always has the same effect.

**Second attempt, undone.** Ingest recorded the rounding errors of the minimum and maximum of columns that reach 2²⁴, and compared them with a
tolerance and with the errors of a printed float32 value. An input took the digest of the site's partition that it matched, or else, if its
digest was taken, one that also covered the errors. That fixed this case, but a digest then depended on the site's state. An independent test
showed that late retries deleted unrelated rows ([1380](../catalog/1380-late-replacement-with-another-digest.md),
[1383](../catalog/1383-late-retry-of-rows-without-ranges.md)), a purge left rows ([1382](../catalog/1382-purge-missed-an-extended-digest.md)), and copies counted
twice ([1384](1384-replacement-kept-another-dates-errors.md), [1385](1385-copies-with-other-range-errors.md)).

**Open.** No digest is right for all inputs. Retries, purges and replicas need one that depends only on the input. A float32 copy must have its
original's digest, and the rows of 20300131 and of 20300133 have the same float32 copy, so all three have one digest. Released stores also hold
that digest for each of them, often without the errors.
`test_holder_that_missed_a_replacement_with_equal_float32_values_does_not_answer` and
`test_late_retry_does_not_undo_a_replacement_with_equal_float32_values` are expected to fail.
