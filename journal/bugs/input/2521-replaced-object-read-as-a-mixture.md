# A replaced object was read as a mixture of two versions

- **Found by** an independent test of the clients.
- **Symptom:** `predict` labeled 65,534 rows of the old object and 334,466 of the new one.
- **Cause:** Each range is its own request, Arrow sends no `If-Match`, and only an ingest compared the ETag afterward.
- **Fix:** `S3ObjectFile` returns a block only after a `HEAD` request that follows its arrival has shown the ETag of the opening. That covers every reader. A check at the end of `ValidatingReader` would have missed models, weights and the `.npy` header, and would have made the concurrent reads of small objects serial.
- **Test:** `test_an_object_that_is_replaced_during_its_read_is_refused`.
- **Cost:** At most one `HEAD` per block; one covers all blocks that have arrived. With 30 ms of latency on a loaded host, `predict` on a 128 MB object took 44 requests instead of 33, and 1.21 s instead of 0.87 s (medians of three). An object that is replaced and restored between a block and its check goes unnoticed.
