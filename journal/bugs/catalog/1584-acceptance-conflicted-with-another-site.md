# An older disk could not be accepted after a file had moved or the columns had changed

**Found by** an independent test of the operator's tools. `site-accept` was refused for a conflict with another site, while `ingest` and
`drop-partition` asked for `site-accept`.

**Cause.** The acceptance returned the partitions that were removed after the backup, and the check across sites then refused all of it.

**Fix.** A partition that a command has removed does not return if its files or columns conflict with another site's. Other removed partitions
still return. A conflict of rows that no command removed is still refused.

**Cost.** Such a partition is omitted whole, even if only one of its files has moved, and the holder then collects it.

**Tests.** `test_acceptance_omits_only_the_partition_whose_file_has_moved` and `test_acceptance_omits_dropped_partitions_with_outdated_columns`.
