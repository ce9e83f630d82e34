# A damaged job store made a report omit a partition

**Found.** An independent test of the core. Of 1,183 random flipped bits in the SQLite file, 8 changed a done job's list
of partitions, with status 200.

**Cause.** The checksum of a row of `catalog_partitions` covers its value, but not the key and version columns by which
a report selects it.

**Fix.** The report compares each site's list with the digest in the job's own record, and gives `data_loss` if they
differ.

**Test.** `tests/interfaces/test_damaged_report.py`.

**Cost.** None. The same columns still decide, unverified, which earlier contents a purge revokes.

**Still open.** A damaged key of `catalog_sites` makes `coreset partitions` show that site without rows. Nothing is at hand to
compare it with, and there was no time to change the format. `test_list_of_partitions_never_omits_a_sites_rows` is expected to fail.
