# A purge missed an interrupted append of the same file

**Found by** an independent test of [0992](0992-purge-completed-an-unrelated-ingest.md). An append was interrupted at a replica. Another holder ingested that file
as a named partition with `--replace`, and purged it. The rows stayed at the replica, also after `site-collect`.
A review found a second case: a named partition whose interrupted ingest was recorded after another holder had replaced it survived `ingest --purge`.

**Cause.** The catalog lists as purged only contents that a version of the site had, and the holder matched the others only by
name, and only until it had recorded them.

**Fix.** A holder drops all contents that the site lacks and that a later purge may cover: those of the purged name, and every
superseded append. It needs no checksums for that, since a drop keeps whatever a job retains, and no job retains contents that the site never had.

**Tests.** `test_purge_erases_an_interrupted_append_of_the_same_file_that_was_replaced` and the four tests after it.

**Cost.** One more version at a holder that has such contents.
