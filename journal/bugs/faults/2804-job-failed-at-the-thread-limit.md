# A job failed at the host's limit on threads

**Found by** a benchmark of four large jobs on 805 nodes of one host: "Resource temporarily unavailable". With 40% of `pthread_create` calls failing in every node, five of five jobs failed.

**Cause.** `std::system_error` from starting a task ended the job as an internal error.

**Fix.** `run_concurrently` continues with the tasks that it has, which never deadlocks. `start_task` waits for a thread. Its callers may hold all threads themselves, so it gives up after a minute,
and a relay's request is then repeated. All five jobs are done under the same faults.

**Not covered.** TBB starts its own workers, and has its own retries.

**Tests.** `RuntimeTest.ConcurrentCallsUseFewerTasksAtTheThreadLimit` and `TaskWaitsAtTheThreadLimit`.
