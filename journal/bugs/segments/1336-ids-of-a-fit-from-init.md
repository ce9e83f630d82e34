# A fit in memory from `init` gave unchanged segments' IDs to new ones

**Found by** an independent test of the warm start's fixes. On plain data with four new segments, 25 to 43% of the unchanged rows' labels changed.

**Cause.** The fit assumed that a warm search keeps its centers in order, but it can move one to a new segment and replace it with another.

**Fix.** The fit always matches its centers to the initial ones, as a job does.

**Test.** `test_new_segments_take_no_id_of_the_initial_centers`.

An independent test of the fix found two narrower cases in which the matching overrides a correct order.

**Standardized late rows** had no earlier scale for their shift. A column in which the initial centers agree now has the scale 1, as it would in an earlier
job, if their value is over three deviations from the mean. Without that condition, unchanged rows beside three times as many new ones lost every ID ([1560](1560-comparison-of-id-matchings.md)).
So a tenth or more of late rows still take the IDs. Test: `test_standardized_late_rows_take_no_id_of_the_initial_centers`.

**Open: a segment moves close to another's initial center.** A NumPy prototype minimized the sum of the centers' distances. It kept more labels in 4 of 100
fits whose values grew, but fewer in 8 of 100 with a vanished segment and in 4 of 100 with new ones. `test_fit_in_memory_keeps_its_ids_if_all_values_grow` is expected to fail.
