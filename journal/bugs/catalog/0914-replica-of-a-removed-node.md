# No command could name a site whose own node was removed

**Found by** an independent test of the operator's tools. Every command with `--replica-of` exited with 7.

**Cause.** The command looked the site up as a node, to compare their regions.

**Fix.** It compares them only if that node is configured. The coordinator refuses a site that it does not know.

**Test.** `test_replica_takes_commands_after_the_sites_own_node_was_removed`.

**Cost.** A command that reads only the disk no longer refuses a misspelled `--replica-of` by name.
