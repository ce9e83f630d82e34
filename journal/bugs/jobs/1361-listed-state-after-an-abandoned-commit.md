# A job was listed as cancelled, and then read as pinning

**Found by** an independent test of a request record, after a `cancel` that failed while the synchronous replica was down.

**Cause.** The leader's reload missed the [abandoned commit](1360-deletion-after-an-abandoned-commit.md). The list took a
final state from the store, and a read of the job took its state from memory.

**Fix.** The reload first ends that commit. The list also takes every unreleased job from memory, so that both agree
before the reload too.

**Test.** `test_cancellation_that_reported_a_failure_takes_effect`.
