# An interrupted cost curve left a job behind

**Found by** an independent test of the clients. After Ctrl-C, a recluster job remained, which keeps its source's
coreset stored.

**Cause.** The command and `compute_cost_curve` deleted each job only on success.

**Fix.** Both cancel and delete it after an interruption or an error. If the submission itself was interrupted, they repeat it with its
idempotency key to learn the job's ID. Letting the submission finish instead made the command ignore SIGTERM while no coordinator answered.
A failed cleanup is reported beside the original error.

**Tests.** `test_interrupted_cost_curve_command_leaves_no_job`, `test_sigterm_ends_cost_curve_without_a_coordinator`, and the three tests
of `compute_cost_curve` beside the first.

**Still open.** The cleanup tries each coordinator once. If none answers, the job stays, and the command names it.
`test_cost_curve_that_is_interrupted_without_a_coordinator_leaves_no_job` is expected to fail.
