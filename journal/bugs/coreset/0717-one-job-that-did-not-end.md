# One job on near-duplicate rows did not end

Not reproduced. **Found by** an independent accuracy test: under load, a job on 187,500 × 64 near-duplicate rows with k = 20 and
ε = 0.02 still ran after 90 s. Alone it took 0.3 s. No state or log was kept.

The loop in `limit_noise_cost` was suspected, and is deleted (0711). It cannot have been the cause: this job's reservoir is sent whole, so
its noise cost is 0, and the loop depends on no timing.

On the unchanged programs, at two to four times as many runnable threads as cores, that job and the one before it ran over 1,260 times, 166
of them after a fresh ingest. None timed out. A review of the coordinator's tasks for parts and labeling, the parallel
loops, the wait for relay memory and the relay's transfers found no wait that could last.
