# Beside an advancing time, a new segment took an unchanged one's ID

**Found by** an independent test of the warm start's fixes. 8 to 17% of the labels changed.

**Cause.** A shift in one column applied the rule for late rows to every center.

**Fix.** It applies only to a center that has stayed behind the majority in that column. An independent test of the fix showed that
this must include late rows of any other day.

**Test.** `test_new_segment_in_a_zero_column_takes_no_id_if_the_time_advances` and `test_late_rows_of_another_day_take_no_id`.
