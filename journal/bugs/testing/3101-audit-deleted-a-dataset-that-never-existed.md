# The fleet audit waited for the deletion of a dataset that never existed

**Found by** repeating the scripted `fleet` history on an overloaded host: 2 of 12 runs timed out after 300 s.

**Cause.** The history cancels one ingest after about 20 ms. If no site had reached the catalog by then, the dataset did not exist, and `dataset delete` correctly exited with 7. The audit repeated it until it would exit with 0.

**Fix.** The audit also ends on status 7. The checker accepts that status only if the preceding listing had no partition, and `cancellation_final` still compares that listing with what each cancellation reported.

**Test.** `test_audit_accepts_a_missing_dataset_only_if_no_cancelled_ingest_has_committed` pauses all sites during the ingest.
