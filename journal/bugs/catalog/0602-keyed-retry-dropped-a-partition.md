# A repeated `--replace --key` dropped another holder's partition

**Found by** an independent test of the storage layer. The job had 1,000 of 1,200 rows.

**Cause.** The retry repeated the replacement if its version was still the newest at its own holder.

**Fix.** A retry with a key removes nothing. With `--purge` it repeats the purge at the original order
([0600](0600-order-of-commands.md)).

**Test.** `test_repeated_replacement_with_a_key_keeps_what_another_holder_added`.
