# A storage test raced on its mock catalog

**Found by** ThreadSanitizer, in `IngestTest.ConcurrentIngestsAddEachContentOnce`.

**Cause.** A command reads the catalog before it waits for the writer lock. The test's threads share one mock, which relied on that lock.
The product's commands each have their own client.

**Fix.** The mock has a mutex.

**Test.** That test, under `make test-tsan`.
