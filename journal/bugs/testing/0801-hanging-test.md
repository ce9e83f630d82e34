# A test hung for over an hour

**Found by** a CI run, which printed no name. No case had a timeout. An independent accuracy test also saw one job that did not end
([0717](../coreset/0717-one-job-that-did-not-end.md)).

**Not reproduced** in five runs of that code's Python tests under load, four of them without the accuracy cases.

**Likely cause,** from an independent reading of the code: the job store's connection pool waited on a `std::counting_semaphore`. In GCC 15,
a thread that reads a positive count and loses the exchange can later sleep on that count, and a release wakes threads only if the count was 0.
The thread then sleeps until all four connections are in use again. A job's steps load more than four blobs at once. Two threads that contend for
the last slot of the old pool hang within seconds. On the programs, 12,869 jobs and 4,865 starts and stops of clusters had no stall, so the link to
both hangs is an inference.

**Fix.** The pool uses a mutex and a condition variable. The tests kill their browser instead of waiting for it. Every case has a timeout that names it,
prints the stacks and ends its processes.

**Tests.** `tests/test_failure_reporting.py`. `ConnectionPoolTest.ThreadThatLosesTheRaceForTheLastSlotWakesUp` failed in four of four runs on the old pool.
