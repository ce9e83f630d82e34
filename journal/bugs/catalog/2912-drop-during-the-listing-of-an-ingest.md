# A drop during a local ingest's listing does not hold (open)

**Found by** an independent test of the core, from the code. The ingest exits with 0, and adds the dropped day.

**Cause.** A local ingest lists its inputs before it takes the writer lock and its base. An operation has its base from its start.

**Possible fix.** Read the log's index before the listing, and refuse a name that was dropped after it. That index cannot replace the base: two ingests that queue for one disk would then refuse each other.
It costs one more request, and a wrong path would be reported only once a coordinator answers.

**Test.** `test_drop_holds_against_a_local_ingest_that_is_listing_its_inputs`, a strict expected failure.
