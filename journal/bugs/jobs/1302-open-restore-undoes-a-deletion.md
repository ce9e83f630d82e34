# Open: a restore returns a deleted job with purged rows

**Found by** a review of the documented limits. After a backup, a partition was purged and its listed job deleted. After the restore
steps, new jobs omitted the partition, but the deleted job was back, and `fetch` returned a purged row exactly. The steps did not say to
repeat the erasure.

**Cause.** The backup holds the job's coreset, and only the lost job store had the deletion.

**Why it stays.** A deletion needs no site. If none has followed it, the backup and every disk are the same whether the user deleted the job
or kept it, as a purge allows. Deleting the affected jobs at `site-accept` would thus lose done jobs. Evidence from the sites that did follow was not built:
it would let a site's key delete any job, and keep a restore from undoing a mistaken deletion.

The restore steps now include the deletions. A repeated purge lists the jobs again.

**Test.** `test_deleted_job_with_purged_rows_stays_deleted_after_a_restore` is expected to fail, and passes if it follows the steps.
