# Large integers in lists and object arrays were merged

**Found by.** an independent test of the clients, as a [lead](../testing/0891-leads.md)

**Symptom.** Rows of a float and an integer near 2⁶², in three groups 100 apart, gave one center and a cost of 0.

**Cause.** [The conversion's errors](0943-integers-merged-by-float64.md) were measured only for arrays of an integer type. NumPy converts a mixed list
to float64 itself.

**Fix.** The errors of nested lists and object arrays come from their items, and a fit checks them as it does those of an integer array.
`ingest_rows` refuses merged integers if the job's check cannot see them, which is when all of the column's float32 errors are equal.

**Test.** `tests/interfaces/test_in_process_precision.py`: `test_merged_integers_beside_floats_are_refused`,
`test_ingest_refuses_merged_integers_beside_floats`.
