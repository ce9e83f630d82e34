# An interrupted cost curve left a job behind

**Found by** an independent test of the clients. After Ctrl-C, a recluster job remained, which keeps its source's
coreset stored.

**Cause.** The command and `compute_cost_curve` deleted each job only on success.

**Fix.** Both cancel and delete it after an interruption or an error. The command lets a submission finish first, to
learn the job's ID. In Python, an interruption during that one request can still leave the job.

**Test.** `test_interrupted_cost_curve_command_leaves_no_job` and `test_interrupted_compute_cost_curve_leaves_no_job`.

**Open.** An independent test showed that SIGTERM does not end the submission's retries while no coordinator answers.
`test_sigterm_ends_cost_curve_without_a_coordinator` is expected to fail.
