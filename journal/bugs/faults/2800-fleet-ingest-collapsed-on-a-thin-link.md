# A fleet ingest collapsed on a thin link

**Found by** an independent test of the limits. Of 200 sites with 28 days of 200 files each, behind one link of 20 Mbit/s, 187 failed after 503 s and 1 GB.

**Cause.** All sites sent their file lists, of about 1 MB each, at once. The coordinator gave a request 30 s to arrive. The client gave up after 10 s without a byte,
also while its request was in the link's queues or its entry behind others in the log. Each retry sent everything again, and so did each later night of the parent directory.

**Fix.**
- An authenticated body has no total limit.
- The program's API requests ask for the heartbeats that calls between nodes have. Arriving bytes, and entries that reach the log's replicas, are progress.
- A region's sites send 16 large bodies at a time, after `100 Continue`. Requests then finish in turn, so a fault repeats at most 16, and replication overlaps the uploads.
- A put whose object is already bound has no file list.

**Result,** on a loaded host. That ingest is done in 86 s, of which its 189 MB need 76 s on the link. The next night sends 8.5 MB. With 40 sites, it had sent as much as the first night.

**Cost.** A body above 64 KiB takes one more round trip, and a connection one more thread. A site waits six progress timeouts, not one, for a coordinator that is alive but stalled.

**Tests.** `HttpTest.OnlyAnUnauthenticatedBodyHasATimeLimit`, `HandlerThatReportsProgressOutlastsOneThatStalls` and `UploadWaitsWithHeartbeatsForTheEarlierOnesOfItsRegion`;
`test_later_night_of_a_parent_directory_sends_only_the_new_days_files`.
