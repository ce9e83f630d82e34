# A rerun blamed the service for damage to its predecessor

**Found by** an independent test of the plans, and as a known issue. After damage to the plan, headers or calibration of the previous night, a rerun failed with `internal` and a differing digest.

**Cause.** A job computes anew what it cannot read from the source of its plan. That is right for a new job, but a rerun then has another digest.

**Fix.** After a mismatch, the rerun verifies every blob of that source, and fails with `data_loss` if one is damaged or missing. The rerun of a job that did not keep a plan no longer tries it.

**Not covered.** If the original met damaged calibration sums and the store was then restored, its rerun still differs and reports `internal`.

**Test.** `test_rerun_reports_data_loss_only_if_its_original_has_used_the_damaged_blob`.

**Cost.** The report of the rerun of a job that abandoned a plan has no `renewal_reason`.
