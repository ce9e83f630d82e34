# `site-accept` dropped a partition whose registered file was only away

**Found by** a review of the code. After a restore of the job store, an unmounted volume made later jobs omit the rows.

**Cause.** A missing registered file counted as a loss of the site's disk.

**Fix.** A disk that has its recorded version keeps such partitions. Jobs then fail with the file's name until it
returns or the partition is dropped.

**Test.** `test_acceptance_keeps_a_partition_whose_registered_file_is_away`.
