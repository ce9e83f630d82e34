# Open: a purge misses an interrupted append of the same file

**Found by** an independent test of [0992](0992-purge-completed-an-unrelated-ingest.md). An append was interrupted at a replica. Another holder ingested that file
as a named partition with `--replace`, and purged it. The rows stayed at the replica, also after `site-collect`.

**Cause.** `precedes_purge` matches only by name. That fix stays, since without it a purge could replace acknowledged rows.

**Fix.** None was tried. The purges that a holder receives need their contents' keys.

**Test.** `test_purge_erases_an_interrupted_append_of_the_same_file_that_was_replaced` is expected to fail.
