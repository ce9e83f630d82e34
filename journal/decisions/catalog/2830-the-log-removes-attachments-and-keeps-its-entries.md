# The log removes attachments, and keeps its entries

At 200 files a partition, input files were 98% of the log's bytes. They are read by:

| Reader | Needs | For how long |
|---|---|---|
| The rules for appends, replicas and files at two sites | Checksums | While the partition is live |
| The refusal of purged files under another name | Checksums | From a purge on, for good |
| A purge's search for former appends | Checksums | Without them, it takes every former append |
| A job's report | Names and row counts | While the job is stored |
| The rules for retries | Only the partition's name, digests, key and fingerprint | For good |

The last row means that the state grows with the partitions ever ingested, with or without snapshots.

| Option | Result |
|---|---|
| Snapshots and truncation | They save only a constant factor beyond the files. They need a second encoding of the whole state, a transfer protocol, and the hashes of all truncated entries, since any old disk may show one as its watermark |
| A snapshot as ordinary entries | Sends every retained file over every link again, ahead of other commits |
| No files in the log | A restored job store would forget which files were purged |
| **Attachments that a later entry removes** | Indexes, hashes, elections and refills stay as they are, and so do the arguments for backups and watermarks |

An entry's hash covers only its attachments' checksums. The entry that expires a list names its attachments, and a replica deletes them once the leader says that this entry has committed.
Deleting them on receipt loses attachments in `CompactionScheduleTest`. A replay then sees a partition without files until the entry that expires them, and decides nothing in between.

The limit is a count, and not only an age, so that a cluster with under a million dead files forgets nothing.

**Given up.** After a partition's checksums have expired, its purge refuses its name and its rows as a whole, but not one of its files under another name. Keeping them would take 80 bytes a file for good.
Entries of earlier releases have their files inside, under their hash, and keep them.
