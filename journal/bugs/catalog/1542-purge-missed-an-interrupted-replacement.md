# A purge missed an interrupted unnamed `--replace` of the same file

**Found by** a review of the code, and reproduced. Another holder dropped `+00000001`, ingested the file as a named partition, and purged it.
The first holder kept the rows, also after `site-collect`.

**Cause.** To erase an [interrupted append](0996-purge-misses-an-interrupted-append.md), a holder records it. It did that for no replacement, whose record may remove other partitions.

**Fix.** It does if the site has no partition of a lower order, so that the record removes none.

**Open.** With such a partition, the rows stay until that holder's next ingest or acceptance. Recording the replacement would drop a partition that nobody purged,
as in [0992](0992-purge-completed-an-unrelated-ingest.md). Two alternatives were rejected from the code, without a trial. A rollback is wrong if a restore has lost the replacement's
record. Erasing only the files makes the next collection drop their entry, which records the replacement.

**Test.** `test_purge_erases_an_interrupted_unnamed_replacement_whose_name_was_dropped`, of which one case is expected to fail.
