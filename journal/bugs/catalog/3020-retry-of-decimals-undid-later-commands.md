# After an upgrade, a retry of decimals undid a later command

**Found by** an independent test of input files. The replaced or dropped rows returned with exit code 0.

**Cause.** Decimals are now rounded once, so the same file has another digest, and the rules of retries compared only digests.

**Fix.** `may_be_reread` recognizes a partition by its files' bytes and its float32 roundings, or for weights by its features and total weight. Such rows do not return without a new key.
If the partition is still current, the command counts with its stored digest whenever it would also remove others, such as late rows.

**What failed.** Equal roundings alone: a replacement may change only a constant date column.

**Limit.** Decimals that were piped or exported anew with other bytes look like new values. Once a dead partition's file checksums have expired, equal roundings suffice for a refusal, and decimal weights are not recognized.

**Tests.** `RetryWithOtherLastDigitsUndoesNoLaterCommand`, `test_reweighted_appends.py`.
