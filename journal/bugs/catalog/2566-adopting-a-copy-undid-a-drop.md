# Adopting an automatic copy undid a drop

**Found by** an independent test of the operator's tools. The log lost the transfers of dropped partitions that a job pinned. `site-accept --adopt all` made them current, and a job read 400 rows instead of 200.

**Cause.** Every unknown object was adopted as an ingest. Its digest alone cannot decide, since a lost ingest may have returned dropped rows on purpose.

**Fix.** A transfer writes the partition's number into the object's header. Before `site-accept` lists anything, the catalog binds such an object again if that partition has its name and digest and is removed. It is then listed as `removed`, and stays while a job pins it.

**Test.** `test_adopted_copies_undo_no_drop_or_replacement`.

**Cost.** `ObjectHeader.transferred_partition_number` is new. Earlier programs wrote no transfers.
