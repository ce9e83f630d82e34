# A drop during a local ingest's listing did not hold

**Found by** an independent test of the core, from the code. The ingest exited with 0, and added the dropped day. So it did after a deletion of the dataset.

**Cause.** A local ingest listed its inputs before it took the writer lock and its base. An operation has its base from its start.

**Fix.** The ingest reads the log's index before the listing. The catalog refuses a name that a drop, a deletion or a retirement has covered since.

**Rejected.** That index as the base. Two ingests that queue for one disk would refuse each other, so an ingest or a `--replace` that ends during the listing still counts as earlier.

**Cost.** One more request, which commits nothing. A wrong path is reported only once a coordinator answers.

**Test.** `test_drop_holds_against_a_local_ingest_that_is_listing_its_inputs`.
