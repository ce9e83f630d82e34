# An unfinished pin step erased the evidence of a rollback

**Found by** an independent test of the jobs. The job store and one site were rolled back by a volume snapshot. The
first job was refused in its pin step, and the coordinator restarted. The next job was done with 2,000 of 4,000 rows.

**Cause.** A node kept only the jobs of its last two epochs, whether or not a leader had received them. The leader checks
the replies only once all sites have answered, and a relay withholds its replies while one site blocks.

**Fix.** A node keeps the last job of every epoch, and reports the oldest four. After a full reply, the leader repeats
the pin step with the epoch up to which it has checked that node. Only then does the node remove older jobs, and it
reports the next ones. A reply thus keeps its size bound, and the leader stores nothing.

**Test.** `test_lost_job_is_reported_after_an_unfinished_pin_step_and_a_restart` and
`test_job_checks_more_epochs_than_one_reply_holds` in `tests/interfaces/test_restore_gaps.py`.

**Cost.** Up to three more job IDs per pin reply, and one repeated pin step after every third change of leader.
