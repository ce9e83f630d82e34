# Open: after a restore, a job omits a newer replica at the node of an excluded or retired site

**Found by** an independent test of the fixes. The replica was ingested with the API token after the backup, and
`confirm-restore` ran without `site-accept` for it. The job had 300 of 330 rows.

**Cause.** Only the nodes of probed sites list their replicas.

**Why it is open.** A listing is always required, and excluding or retiring a site is how an operator runs jobs without
its dead node, so asking every node would block those jobs. A fix needs an optional listing in the relay's protocol, with
bytes for nodes outside the job. That was considered from the code, but not implemented for lack of time.

**Test.** `test_replica_at_the_node_of_an_excluded_or_retired_site_is_not_omitted`, an expected failure.
