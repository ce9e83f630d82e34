# An excluded neighbor hid a site's lost return

**Found by** an independent test of [2702](2702-a-job-omitted-a-site-whose-return-was-lost.md). A job that excluded a region's last unretired site was done without the rows of a neighbor whose `site-retire --undo` the log had lost.

**Cause.** The job's `excluded_sites` were the same as after `--exclude-region`, which must not ask that region.

**Fix.** Every job records the sites that its request names, in the field that only `assign` had set. A region is left out only if one of its sites is excluded without being named.

**Cost.** After a region's loss, a job that names all of its sites instead of the region waits 5 s per relay for it, if it also has a retired site and its relays hang.

**Tests.** The last two of `test_lost_commands.py`.
