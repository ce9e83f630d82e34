# A recluster job inherited no pin after a retirement

**Found by** an independent test of the fixes to retries. After its source's deletion, an assign at a remaining site was refused.

**Cause.** One dead partition voided the whole inherited pin.

**Fix.** It inherits the pin of each site without a dead partition.

**Test.** `test_recluster_job_keeps_the_other_sites_rows_after_a_retirement_and_its_sources_deletion`.

**Cost.** Those sites keep dropped rows until the recluster job's retention ends.
