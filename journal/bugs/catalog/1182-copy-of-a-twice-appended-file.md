# A replica could not copy both appends of one file

**Found by** an independent test of the replicas. A file was appended without a key and then with one. A replica that copied the keyed append first never held the second partition.

**Cause.** A copy took the first name with its digest, whatever the key. An append without a key counted as a repetition if the holder had its rows under any name.

**Fix.** A copy prefers the append with its key. An append without a key is a copy if the holder lacks such an append of its rows.

**Test.** `test_copy_takes_the_name_of_the_append_with_its_key`.
