# An append at a second holder replaced another

**Found by** an independent test of the storage layer. 1,000 rows at two holders, then 200 at one and 30 at the other,
gave a job of 1,030 rows.

**Cause.** Each holder numbered appends from its own manifest, and the catalog overwrote by name.

**Fix.** Names come from the catalog, which never lets one append replace another. An append with the rows of a
partition that the holder lacks takes that name. Other rows are refused at a holder that lacks a partition: a first
version accepted them, and then no holder could serve the site.

**Test.** `test_append_at_a_holder_that_is_behind_replaces_no_append` and `test_appends_can_be_copied_in_any_sequence`
in `tests/interfaces/test_holder_ingests.py`.

**Cost.** That refusal. A copy out of sequence builds its index twice, because the index depends on the name.
