# An append counted twice after a replacement kept another date's errors

**Found by.** an independent test of the second attempt in [1001](1001-holders-with-other-rounding-errors.md)

**Symptom.** A site had an append of 20300111 and a named partition of 20300112, and the latter's rows replaced both. An append of those rows in
two files then counted twice, and one of 20300111 added nothing.

**Cause.** Both dates shared a digest, so the replacement kept the first append's entry, with its rounding errors.

**Fix.** The attempt is undone, which ends the double count. The ignored append is [1122](1122-appends-that-differed-before-rounding.md).

**Test.** `test_append_of_the_current_date_in_other_files_counts_once`. `test_append_of_a_replaced_date_adds_its_rows` is expected to fail.
