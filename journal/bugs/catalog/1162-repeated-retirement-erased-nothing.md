# After a restore, a repeated retirement erased nothing at a holder with later ingests

**Found by** an independent test of the fixes for restores. The row files stayed, even with `--purge`, and `site-collect` exited with 8.

**Cause.** A holder records its lost version before it follows the catalog. A retired site refused that record, since a
[restored retirement](0640-restored-retirement.md) may be older than the rows.

**Fix.** If the version precedes the confirmed restore and the retirement follows it, the version is recorded without its partitions.

**Test.** `test_only_a_repeated_retirement_erases_rows_that_the_backup_lacks`.
