# A damaged part was reported as unavailable

**Found by** an independent tester. With one part of a result damaged in the job store, `fetch` retried for 20 s and exited with 5 instead of 9. The Python client raised `UnavailableError`.

**Cause.** A download decodes its parts after it has sent status 200. The coordinator could then only close the connection, which every client takes for a network fault.

| Option | Result |
|---|---|
| Verify all parts before the header | Every download reads the parts twice, and a large one could exceed the client's timeout before its first byte. Not built |
| Send the error in a trailer | Needs a chunked body without a length, and Python's `http.client` discards trailers. Not built |
| **Record the part that failed, and decode it before the header of the job's next download** | Kept. No client changes, an intact result costs nothing, and a repaired one is served at once |

**Not covered.** The first request still ends early, so a client that never retries sees no `data_loss`.

**Test.** `test_download_of_a_damaged_part_reports_data_loss_until_it_is_repaired`, for `fetch`, the Python client and plain HTTP.
