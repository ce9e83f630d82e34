# A frozen host's export overwrote a later one

Found by an independent test of fleet commands, in three runs of three.

A host froze during `export-labels --all-sites`, and another holder finished that site. A second export then wrote another job's labels to the same
shared path. When the host resumed, its process renamed its file over the later one, and nothing reported it. An ingest is safe from this, since the catalog refuses its commit. An
output has no commit point in the cluster.

The process now asks the leader whether the operation still waits for its site. It asks after the file is synced or the object's parts are uploaded, because a host
most often hangs in those. This also stops the process of an operation that has timed out or was cancelled. A freeze between the answer and the rename is still not
covered: neither a rename nor Arrow's completion of an upload can be made conditional.

Test: `test_delayed_process_of_an_ended_export_leaves_a_later_export_unchanged`.
