# A fit in memory from `init` gave unchanged segments' IDs to new ones

**Found by** an independent test of the warm start's fixes. On plain data with four new segments, 25 to 43% of the unchanged rows' labels changed.

**Cause.** The fit assumed that a warm search keeps its centers in order, but it can move one to a new segment and replace it with another.

**Fix.** The fit always matches its centers to the initial ones, as a job does.

**Test.** `test_new_segments_take_no_id_of_the_initial_centers`.

**Open.** An independent test of the fix found two narrower cases in which the matching overrides a correct order: standardized late rows, whose
shift has no earlier scale, and a segment that moves close to another's initial center. A job from initial centers has the first too.
Untried: keeping the search's order if its centers move less. `test_standardized_late_rows_take_no_id_of_the_initial_centers` and
`test_fit_in_memory_keeps_its_ids_if_all_values_grow` are expected to fail.
