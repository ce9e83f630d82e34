# A purge left the rows of an ingest that was killed at another holder

**Found by** an independent test of the catalog.

**Cause.** The holder erased only the digests that the catalog listed, and the catalog had never seen these.

**Fix.** Once a site has purged contents, a holder records an interrupted version before it follows the catalog. The orders then
decide whether the purge covers it.

**Test.** `test_purge_erases_the_rows_of_an_ingest_that_was_interrupted_at_another_holder`.

**Cost.** At such a site, a collection may complete an interrupted command, as the holder's next command would.

**Open.** If the killed ingest was a replica's first, the catalog does not know the holder and does not notify it. `site-collect`
there erases the rows. A fix must store the holder before its first commit, without making jobs wait for it after a restore; it
was not attempted. `test_purge_erases_the_rows_of_a_replica_whose_first_ingest_was_interrupted` is marked as expected to fail.
