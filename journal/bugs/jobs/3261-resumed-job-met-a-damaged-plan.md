# A resumed job met a damaged plan

**Found by** an independent tester. An inherited header was damaged during a warm job, and the coordinator then restarted. The job failed with exit code 8: "cannot merge the job log".

**Cause.** A job does without a plan or header that it cannot read, and a resumed job reads them again. It then built another log than the one that the relays held and that its checkpoints answered.
The same happened with a damaged plan, and with a header that was repaired during the job.

**Fix.** Before its first request, a warm job stores the names of the blobs that it has inherited, at the cost of one small commit. A resumed job that can inherit other ones fails with `data_loss`, and a new submission succeeds.
Finishing the job instead would need a way to discard the relays' logs and the checkpoints, and bytes for two plans after any step.

**Cost.** A job whose damaged plan is repaired between its first checkpoint and a restart could finish before, and now fails too.

**Test.** `test_resumed_job_reports_data_loss_only_if_the_damage_of_its_inherited_plan_has_changed`.
