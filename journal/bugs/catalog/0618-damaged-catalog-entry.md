# One damaged catalog entry stopped its whole dataset

**Found by** a review of the code. Every job and ingest failed with `data_loss`, and so did `site-accept`.

**Cause.** A dataset's entries were loaded together, and nothing could rewrite one.

**Fix.** The site's partitions are rebuilt from their history, and its jobs wait for `site-accept`. A holder's first
acceptance accepts no loss, since it may be stale, and restores that holder's removals and purges. Revocations by
an earlier acceptance or retirement are lost; such a rerun then fails at the site.

**Test.** `test_damaged_catalog_rows_affect_only_their_site_until_it_is_accepted` and
`test_stale_holder_does_not_roll_back_a_site_whose_catalog_entry_was_damaged`.
