# Two overlapping replacements lost a partition

**Found by** an independent test of recent fixes. One holder's `--replace` was recorded between another's manifest and its record. Both exited
with 0, and the site had the input of neither.

**Cause.** The rule for overlapping repetitions judged a kept partition by the key that had first stored it, and not by the command's new key.
Where it rightly overruled a partition, the same command's replacement still dropped the others.

**Fix.** A record gives each key's order, and a partition is judged by the key of the command with its order. An overruled replacement spares
the partitions that another holder has, and fails with `conflict` if it adds a partition or leaves one that it should remove.

**Tests.** `test_replacement_with_a_new_key_keeps_a_partition_that_an_earlier_one_drops` and
`test_replacement_with_outdated_rows_drops_nothing_of_an_overlapping_ingest`.
