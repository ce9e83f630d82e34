# `export-labels` blamed the job for a missing permission

**Found by** an independent test of the operator's tools. At a replica without `replica_of` or the API token, it said that the site took no part.

**Cause.** The coordinator omits other sites' versions from the report that a node's key reads.

**Fix.** The message names both causes.

**Test.** `test_export_at_a_replica_without_replica_of_names_the_missing_permission`.
