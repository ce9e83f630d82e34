# `export-labels` wrote purged IDs

**Found by** an independent test of the operator's tools. The holder's node was down during a purge at its replica.

**Cause.** Only the recomputation of labels asked the catalog about purges.

**Fix.** Before it reads a stored label file, the command compares the job's partitions with the purged ones.
Empty partitions do not count; an independent test of the fix showed that their purge blocked the export.

**Test.** `test_export_of_purged_labels_is_refused_while_the_node_is_down`.

**Cost.** One more request per export.
