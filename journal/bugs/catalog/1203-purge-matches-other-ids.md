# A purge erased a replaced append with equal features and other IDs

**Found by** an independent test of recent fixes. The purge of a partition erased a replaced append that a job pinned, although their files had
disjoint IDs.

**Cause.** A regression of the match of files across reader options: `list_content_keys` matches `feature_checksum` even if both files have IDs that
differ. That match stays, since without it a purge leaves rows that it must erase.

**Attempt, undone.** Two files with IDs matched only by a checksum of their features and IDs, or by their bytes. A purge then
[left the rows of a converted file](1381-purge-missed-converted-ids.md), which is worse than a refused rerun, and more common.

No fix is left. Comparing IDs as numbers would cover `000123` and `123.0`, but a copy whose IDs were hashed or renumbered is the same input as a
file of other shoppers with equal features. A purge must erase the first, and so erases both.

**Test.** See [2938](2938-purge-erased-other-peoples-append.md), which later spared and named such appends.
