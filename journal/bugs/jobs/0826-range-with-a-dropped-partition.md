# A job was done without a partition of its range that had been dropped

**Found.** An independent test of the clients, with the nightly recipe and no fault. Redoing a night after the next
night's drop was done with 2,000 of 3,000 rows and no warning.

**Cause.** A job required only its `--last-partition` and the names that some site still had. Once every site had
dropped a day, it looked like a day before the first ingest.

**Fix.** A job with a `--first-partition` also waits for the sites that have dropped a name in its range. The catalog
has those names in memory, and the conversion to job store version 3 adds the ones dropped earlier. Requiring every
dropped name would make a misnamed partition permanent, since dropping it is the remedy. A name therefore does not count
if another site went past it without ever having it, unless it is the bound itself. A job without a lower bound asks for
what remains.

**Test.** `tests/interfaces/test_dropped_partitions.py` and
`CatalogSchemaTest.Version3ListsThePartitionsThatWereDroppedBefore`.

**Cost.** A day that is removed on purpose from the middle of a window must be ingested again as an empty partition.
