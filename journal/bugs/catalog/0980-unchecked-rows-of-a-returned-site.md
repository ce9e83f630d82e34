# `site-accept` returned a stopped replica's rows unchecked, and printed 0 rows

**Found by** an independent test of the catalog's fixes. A site was retired while its replica was down, and its file was
ingested at another site. After `site-accept`, jobs were refused for duplicate IDs or other columns. Without IDs, they had
2,100 rows instead of 1,100.

**Cause.** The checks across sites and the output covered only the accepted holder's record, not
[what the other holders return](0975-return-of-a-retired-site.md).

**Fix.** The checks cover those partitions and their schema, and the error tells how to return the site without them. The
command prints the site's row count if it differs from the holder's; `--json` has `site_row_count`. Several sites may have
the same file without IDs, so its return is ambiguous: the acceptance is refused if another site has the digest or a file of a partition
that only other holders have. `site-collect` at that holder discards the rows, and `site-accept` there counts them at both sites.

**Tests.** `test_retired_site_does_not_return_replica_rows_that_conflict`,
`test_acceptance_reports_the_returned_rows_of_a_replica` and `tests/interfaces/test_returned_rows.py`.

**Cost.** One more request per acceptance. A return of other holders' rows reads the dataset's partitions from the history.
