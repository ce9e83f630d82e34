# Concurrent operations failed on PostgreSQL

**Found by** an independent test of the core. 3 to 5 of 80 commands exited with 1.

**Cause.** Two transactions chose the same `MAX(sequence) + 1`.

**Fix.** The insert takes the row lock that the insert of a job takes. No other statement chooses a number in this way.

**Test.** `ConcurrentInsertsOfOperationsAllSucceed`.

**Cost.** Inserts of operations and jobs commit one after another.
