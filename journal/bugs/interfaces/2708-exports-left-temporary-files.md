# Exports left temporary files, and did not sync new directories

**Found by** a review of the code. A killed `export-labels` left its temporary file, which has the rows' IDs, for good. One that recomputed labels also left a visible directory beside the output.
An export with `--all-sites` created its output's ancestors without a sync, so a power loss could remove a confirmed output. That was not reproduced.

**Fix.** Both temporary names are hidden and name their output, and their process holds a `flock` on them. The next export to that path, such as the operation's retry, removes those that are not locked.
`create_parent_directories` syncs each new entry.

**Rejected.** Removing the leftovers of other outputs. Sites share directories over NFS, where a lock may be invisible to other hosts. A cancelled export that is never repeated thus still leaves its hidden file.

**Cost.** One sync per new directory.

**Test.** `OutputFileTest.OrderedCommitRemovesTheTemporaryFilesOfKilledProcessesOnly`.
