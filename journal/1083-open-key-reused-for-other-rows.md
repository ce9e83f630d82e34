# Open: a used key is accepted for other rows at another holder

**Found by** an independent test of recorded histories. A key that one holder used for a named partition is refused for other
rows there. Another holder stores them, as it would without a key.

**Cause.** The catalog knows that a key was used ([1080](1080-late-copy-of-a-keyed-directory.md)), but only the holder's manifest
has the digest of its input.

**State.** No fix was attempted yet. The catalog needs each key's input digest, and must still accept an append that copies a
named partition under the same key.

**Test.** `test_key_of_a_named_partition_is_refused_for_other_rows_at_another_holder`, expected to fail.
