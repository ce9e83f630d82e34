# A failed retry voided the refusal of an append

**Found by** an independent test of [3023](3023-new-key-after-a-refusal-doubled-other-sites.md). A site refused an `--all-sites` append and failed otherwise in a plain retry. The repetition with a key then doubled the other sites' batch.
It also did so at a site that had committed in one attempt, if the refusal came in another.

**Cause.** Only the last operation with a partition decided, and any result other than a conflict counted as a success.

**Fix.** `list_partly_refused_partitions` collects the partitions and the refusing sites of all attempts at one command. A refusal ends when that site is done, with that command or with one that repeats its partitions.

**Test.** `test_new_key_after_a_refusal_at_one_site_adds_no_rows_twice_at_the_others`, of whose five cases three failed.
