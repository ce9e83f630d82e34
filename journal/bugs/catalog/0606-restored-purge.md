# A restored purge erased rows that were ingested again

**Found by** an independent test of the operator's tools. Purge, back up, ingest again and restore gave a job of 1,500
of 3,500 rows.

**Cause.** A holder applied the catalog's purges before it reported its own versions. A retired site's return left no
trace on its disk.

**Fix.** The holder reports first, and a purge spares contents of a higher order. The return of a retired site commits a
version.

**Test.** `test_restored_purge_spares_the_rows_that_were_ingested_again` and
`test_restored_retirement_spares_the_rows_of_a_site_that_has_returned`.
