# One file was ingested at every site

**Found by** an independent test of the clients. On a shared disk, `ingest --all-sites` without `{site}` and without IDs gave 1,800 rows for 600.

**Cause.** Only files with IDs were compared among sites.

**Fix.** An operation refuses a file whose path and rows another site has (journal 2441). Each command without IDs reads the other sites' file lists of that partition name.

**Test.** `test_file_without_ids_is_ingested_at_one_site_only`.
