# Open: late rows take an ID if the time advances for under half of the rows

**Found by** an independent test of the warm start's fixes. With 4 of 12 segments advanced, 33% of the labels changed.

**Cause.** The rule for late rows needs a shift of most of all rows.

**Untried.** Excluding very small candidates also without that majority.

**Test.** `test_late_rows_take_no_id_if_only_their_segment_has_a_new_constant` is expected to fail.
