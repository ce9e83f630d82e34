# `coreset estimate` could not be given a job's seed

**Found by** a review of the manual. For a warm start from a job with another seed than 0, it gave a first night's figures.

**Cause.** Rows are reused only under the same seed, and the command always sent 0. **Fix.** It has `--seed`, as the API and Python do.

**Test.** `test_estimate_command_assumes_a_warm_start_with_its_seed`.
