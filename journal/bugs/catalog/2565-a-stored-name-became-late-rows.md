# A stored partition became the late rows of another

**Found by** an independent test of the operator's tools. Commit bbe29959 had stored `X` and `X+00000001`. After the upgrade, replacing `X` deleted both.

**Cause.** Appends took a form of name that earlier releases accepted for any partition.

**Fix.** An append is named `+X+00000001`. Every release has refused that first character, so no name is reserved and no store needs a conversion. A flag in the catalog would not have reached the ranges that sites and label files evaluate by name.

**Test.** `test_a_name_that_resembles_an_append_is_a_partition_of_its_own`.

**Cost.** Rows are in byte order of their partitions' names, so a label export has the late rows before the days.
