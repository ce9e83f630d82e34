# A used key was accepted for other rows at another holder

**Found by** an independent test of recorded histories. A key that one holder used for a named partition was refused for other
rows there. Another holder stored them, as it would without a key.

**Cause.** The catalog knew that a key was used ([1080](1080-late-copy-of-a-keyed-directory.md)), but only the holder's manifest
had the digest of its input.

**Fix.** The catalog stores a checksum of each key's inputs, and refuses to reserve a version with another input if it changes the site's partitions.
A copy changes none, so it may be an append or a part of the directory.

**Tests.** `test_key_of_a_named_partition_is_refused_for_other_rows_at_another_holder` and
`test_used_key_copies_a_part_of_its_input_but_removes_nothing`.

**Cost.** Two checksums per keyed ingest in the site's catalog entry. Keys that were recorded before the upgrade have none.
