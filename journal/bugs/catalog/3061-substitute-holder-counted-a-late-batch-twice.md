# A substitute holder counted a late batch twice

**Found by** an independent test of nightly ingests. A site appended late rows and failed before their copy. Its other holder then accepted the grown file, and a job had 330 points of 280 rows.

**Cause.** A holder compares an append's rows with the partitions that it has. Only for an unnamed append did the catalog require it to have all of them.

**Fix.** An append with rows to a named partition is refused at a holder that lacks that partition or one of its appends. A new key skips the comparison, and so this rule.

**Cost.** Such a holder also refuses a batch of other rows until it has the copy, unless the batch has a new key.

**Tests.** `test_holder_that_lacks_a_late_batch_refuses_an_append_that_may_repeat_it`.
