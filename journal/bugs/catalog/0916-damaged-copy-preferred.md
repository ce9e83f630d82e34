# A rerun read a damaged copy of a partition beside an intact one

**Found by** a review of the code, and reproduced on a local cluster: the rerun failed with `data_loss`.

**Cause.** A site that has equal contents twice chose between them by the status of their registered files alone. A truncated
row file thus counted as readable, and a registered file that was only restored did not.

**Fix.** It uses the check of the files that a job runs. Damage within a row file still shows only when the rows are read.

**Test.** `test_rerun_reads_the_intact_copy_of_a_dropped_partition`.

**Cost.** If a site has several copies of a partition, a job reads a registered file whose status has changed again for the choice.
