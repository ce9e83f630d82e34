# A used key with another input omitted a partition

**Found by** an independent test of recent fixes. The ingest exited with 0, and neither added nor refused a partition that had been dropped earlier.

**Cause.** The omission of [1146](1146-keyed-copy-with-an-expired-day.md) did not compare the input with that of the key.

**Fix.** Nothing is omitted if the catalog lists the key only for other inputs. The ingest is then refused, and a new key adds the partition.

**Test.** `test_used_key_with_another_input_omits_no_partition`.
