# Two C++ tests had undefined behavior

**Found by** `make test-sanitizers`. Neither report was in the product.

| Report | Cause | Fix |
|---|---|---|
| UBSan: a member call on an object of another type | `coordinator_test` linked two classes named `TestCluster` | The one in `rpc/` is `LoopbackCluster` |
| TSan: a data race in `InsertThatCommitsAfterTheLookupOfItsRetryKeepsTheKey` | A job's threads shared a hook's plain flag | The flag is atomic |

**Test.** `coordinator_test` under each sanitizer.
