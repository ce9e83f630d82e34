# Open: a cosine warm start permutes its IDs if a constant column changes much

**Found by** an independent test of the clients. A day of the month went from 31 to 1, beside features of about 1. The same segments formed, but 45 to 71% of the labels changed.
`relocated_ids` lists them.

**Cause.** That column turns every direction, and is not constant in unit rows.

**Why it is open.** Undoing it needs each segment's length, which normalization has discarded. No fix was tried.

**Test.** `test_cosine_warm_start_keeps_its_ids_if_a_constant_column_falls` is expected to fail.
