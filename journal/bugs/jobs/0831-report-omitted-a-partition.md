# A damaged job store made a report omit a partition

**Found.** An independent test of the core. Of 1,183 random flipped bits in the SQLite file, 8 changed a done job's list
of partitions, with status 200.

**Cause.** The checksum of a row of `catalog_partitions` covers its value, but not the key and version columns by which
a report selects it.

**Fix.** The report compares each site's list with the digest in the job's own record, and gives `data_loss` if they
differ.

**Test.** `tests/interfaces/test_damaged_report.py`.

**Cost.** None. [0910](../catalog/0910-damaged-catalog-keys.md) covers the other readers of the key columns.
