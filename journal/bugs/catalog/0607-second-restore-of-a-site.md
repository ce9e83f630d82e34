# A site's second restore refused a rerun

**Found by** an independent test of the operator's tools. The job's rows were all in the backup.

**Cause.** The acceptance compared the catalog's version numbers with the disk's, which differ after a first acceptance.

**Fix.** The disk lists the digests that it ever had, and only others count as lost.

**Test.** `test_job_whose_rows_are_in_the_backup_reruns_after_a_second_restore_of_the_site`.
