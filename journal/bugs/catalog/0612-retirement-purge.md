# `site-retire --purge` left rows

**Found by** an independent test of the operator's tools. After a killed ingest it erased nothing. Rows that were
replaced under release 0.1.0 came back with an older disk.

**Cause.** A retired site refused the record with the interrupted partition, which collection needs. The purge covered
only the catalog's history.

**Fix.** The holder drops the interrupted partitions too. The purge has an order, and covers all older contents of an
accepted disk.

**Test.** `test_retirement_purges_a_site_whose_last_ingest_was_interrupted` and
`CatalogTest.RetirementPurgesContentsThatNoRecordListed`.
