# A subdirectory replaced the partition of its parent

**Found by** an independent test of the clients.

**Symptom.** `ingest data` stored `month=1`, with ten days, as partition 1. `ingest data/month=1/day=1` is also partition 1: it
exited with 0 and dropped nine days. A corrected `day=2` became a partition 2 beside its old rows, which counted twice.

**Cause.** A directory could replace a partition if any one stored file came from it. Files in other partitions were compared only
by their contents.

**Fix.** Every stored file with rows must come from the directory. A directory is also refused if a partition of another name,
which the command keeps, has rows from it. Both checks use the stored paths, so they cover existing stores.

**Tests.** `test_subdirectory_of_a_partition_neither_replaces_nor_repeats_its_rows`,
`test_parent_of_partitions_does_not_repeat_their_rows`.

**Cost.** A directory whose files were first appended, or stored under another name, needs `--partition` or `--replace`.
