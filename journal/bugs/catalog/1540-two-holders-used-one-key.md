# Two holders stored different rows under one key

**Found by** a review of the code, and reproduced with a proxy that delays one holder's record. Both ingests exited with 0. So did the retry of an interrupted
ingest whose key another holder had since used for other rows.

**Cause.** The catalog [compared a key's inputs](1083-open-key-reused-for-other-rows.md) at the reservation, but stored them at the record.

**Fix.** The record of a running ingest is compared too, and a refused one is rolled back. A holder also rolls back an interrupted ingest with such a key,
except during an unconfirmed restore, when that ingest may have been the first to use it.

**Tests.** `test_key_is_refused_for_other_rows_that_were_reserved_before_its_record` and the two after it.
