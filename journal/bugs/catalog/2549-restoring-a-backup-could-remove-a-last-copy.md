# The runbook's restore could remove another site's last copy

**Found by** an independent test of the operator's tools, by reading. The runbook said to restore a site's directory, or to empty one that belongs to another site.

**Cause.** The steps were written when a directory held only its own site's rows.

**Fix.** Objects are immutable and have unique names, so the runbook adds a backup's absent files to the directory, and moves another site's directory away.

**Test.** `test_adding_a_backup_to_a_directory_keeps_the_last_copy_of_another_site` runs the new steps. The programs did not change.
