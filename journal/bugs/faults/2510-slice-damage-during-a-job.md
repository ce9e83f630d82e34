# Damage to a relay's slice during a job changed the result

**Found by** an independent test of the core. One page of each slice was overwritten while the `anchors` step ran. The job was done with another coreset, whose
cost was 14% too low, and its rerun failed. Truncating the files killed the relay with SIGBUS. A page of random bytes gave the coordinator absurd sums, on which it crashed at every start.

**Cause.** A slice was verified when the job opened it, and its mapping was then read for the rest of the job. The same held for the columns, which were copied some time after the check,
for label files, stored anchors, stored log entries, and the pilot's records, which had no checksum at all.

**Fix.** Every reader of a mapped file copies what it needs and verifies the copy.

- Each row has a 32-bit checksum, which is checked at every decode. A block has one checksum for its columns and one for its rows.
- A mismatch marks the job's states at the relay as damaged. The request fails as `unavailable`, and its retry rebuilds the states as after a restart, which fetches only the damaged slices again.
- A damaged record of the pilot is fetched from its site.
- A read-only mapping whose page cannot be read becomes zeros, which the checksums then reject.

Two options were not taken. Copying all slices to anonymous memory needs as much memory as the reservoir, which large jobs lack. Verifying the files again after each step misses a page that is
evicted and read back wrongly in between, and lets damaged values reach the step's arithmetic.

**Not covered.** Unlinked scratch files, which stand in for memory near a node's limit, are trusted as swap is.

**Test.** `test_slices_that_are_damaged_before_a_step_are_fetched_again`, `SliceFormatTest.DamageAfterOpeningIsReportedOrChangesNothing` and `SystemFileSystemTest.MappingOfATruncatedFileReadsAsZeros`.

**Cost.** Slice format 2, with 4 more bytes per row on disk and 8 in memory, and a copy and a hash per decoded row. Slices are a cache, so the first job after the upgrade fetches them again.
