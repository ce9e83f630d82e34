# Initial centers with other columns were taken by position

**Found by.** an independent test of the clients; the other cases by a search for the same mistake

**Symptom.** An `init` data frame with reordered columns swapped the segment IDs. So did a data frame passed to `Client`, and
`--initial-centers` with the saved result of rows in another column order.

**Cause.** Every client converted the centers to a plain array, and the API had no member for their names.

**Fix.** Requests carry `initial_feature_names`. The coordinator and a fit in the process refuse names that differ from the rows',
as a warm start from a job does. Reordering by name was rejected, since `predict` refuses a reordered data frame too.

**Test.** `tests/interfaces/test_estimator_input.py`: the three tests of reordered columns.

**Cost.** One optional member of two requests. Named centers of renamed columns must be passed as a plain array.
