# A site without rows exported another schema

**Found by** an independent test of the clients. With string IDs, its file had an int64 `id`, `file` and `file_row`.

**Cause.** The ID type came from the site's label file, and such a site has none.

**Fix.** The report has the job's `id_type`, which that export uses. The site's manifest would not suffice, since a site
may never have ingested.

**Test.** `test_site_without_rows_exports_the_same_schema`.
