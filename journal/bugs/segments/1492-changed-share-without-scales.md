# A standardized job from initial centers reported a wrong changed share

**Found by** an independent test of the clients. It reported 0.95 where the two models' labels differed on 0.05 of the rows.

**Cause.** Initial centers have no scales, so the earlier labels were computed with the new job's.

**Fix.** Such a job reports `null`, as others do that cannot compute the earlier labels. Sending the scales would need a new API member, and plain arrays have none.

**Test.** `test_standardized_job_from_saved_centers_reports_no_changed_share`.

**Cost.** The share is also missing if the scales have not changed. Algorithm version 12.
