# The log kept every input file, and the leader held each four times

**Found by** an independent test at the limits. With 800 sites and 200 files a day, 28 days took a log of 716 MB and 5,049 MiB of memory, and both grew at that rate for good.

**Cause.** Each file was a protobuf message in the planned and in the committed state, and serialized in the leader's and the job store's copy of the log. Nothing removed those of dead partitions.

**Fix.** A list of files is two packed attachments of its entry, which all four share. Those of dead partitions expire, and every replica deletes them ([the decision](../../decisions/catalog/2830-the-log-removes-attachments-and-keeps-its-entries.md)). The index of files with IDs is built only by the state that plans, on its first use.
28 days now take 382 MB and 735 MiB, and 365 days 1,181 MB and 3,021 MiB.

**What failed.**

- After an `UPDATE`, SQLite kept each row's page, so its file grew as before. The rows are now deleted and inserted.
- A relay acknowledged nothing while it rewrote its file, and for 15 s while it closed the old one on ext4 with `discard`. It now copies 4 MiB a call, and closes in the background. The year was not run again after that last change.

**Cost.** New stored formats. A purge of a partition whose checksums have expired erases more former appends, and refuses fewer files. A log of an earlier release keeps its size, and its replay packs the lists: 4.5 million files took 16 s and 1,147 MiB on a busier host, against 11 s and 5,031 MiB.

**Open.** The records of partitions and commands, and the files of purged partitions, stay. So memory, the replay and the scans of a site's partitions still grow with the history: a takeover took 14 s after a year, and a night's commands 3.3 s on day 84 and 4.0 to 6.7 s near its end.

**Tests.** `test_log_compaction.py`, `CompactionTest`, `CatalogModelTest.HistoriesWithExpiredFilesKeepAllInvariants`, and the attachments of every random schedule of the log.
