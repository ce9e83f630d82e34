# A drop succeeded although a concurrent copy kept its partition

**Found by** an independent test of a request record. A replica's copy was recorded between the drop's manifest and its record. Both exited with 0, and jobs read the rows.

**Cause.** The catalog checked that a whole command took effect only for ingests and purges.

**Fix.** It checks a plain drop too.

**Test.** `test_drop_that_a_copy_overtakes_before_its_record_changes_nothing_and_can_be_repeated`.

**Cost.** Such a drop fails with `conflict`, changes nothing, and must be repeated.
