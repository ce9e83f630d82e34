# A test hung for over an hour

**Found by** a CI run, which printed no name. No case had a timeout. An independent accuracy test also saw one job that did not end
([0717](0717-one-job-that-did-not-end.md)).

**Not reproduced** in five runs of that code's Python tests under load, four of them without the accuracy cases.

**Likely cause,** from an independent reading of the code: the job store's connection pool waited on a `std::counting_semaphore`. In GCC 15,
a thread that reads a positive count and loses the exchange can later sleep on that count, and a release wakes threads only if the count was 0.
The thread then sleeps until all four connections are in use again. A job's steps load more than four blobs at once. The race needs load, and
800,000 bursts on the old pool did not show it, so this is not proved to be the cause.

**Fix.** The pool uses a mutex and a condition variable. The tests kill their browser instead of waiting for it. Every case has a timeout that names it,
prints the stacks and ends its processes.

**Tests.** `tests/test_failure_reporting.py`. `ConnectionPoolTest` checks the new pool, and also passes with the old one.
