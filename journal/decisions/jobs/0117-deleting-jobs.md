# Deleting jobs

The job store kept every result: about 80 MB a night. Automatic expiry was rejected, because a done job must survive
until its owner says otherwise.

The difficulty is that jobs read each other. A warm start reads its source's centers again when it is rerun, and an
`assign` or `recluster` job serves its source's coreset as its own.

| Option | Objection |
|---|---|
| Refuse while a dependent job exists | Each nightly job depends on the one before, so the oldest could go only after all the others |
| Delete the dependents too | Removes results that nobody named |
| Delete, and let the dependents' reruns fail | Breaks the first promise for a job that was not deleted |
| Copy what a dependent needs into it | 80 MB per `assign`, or a second stored form for the centers alone |
| **Hide the job at once, and free its data when no remaining job needs it** | A chain keeps one deleted job |

The record stays, at under 200 bytes in the test. Removing it would let a late retry of the submit create the job again,
make a retried delete answer `not_found`, and reuse the highest sequence.

Freeing reuses the release stage: the purge clears the result and `is_released`, so blobs, pins and labels are removed by
the code, the retries and the crash recovery that a cancelled job already has. A purge can arrive while the job's first
release is in flight, whose final write would then mark the job released with its pins still held; that write now
compares the purge marker.

Dependents are found by reading every record at each deletion. A column for the source would be faster, but needs a
schema migration. With 1,000 records of 190 KB in SQLite, a deletion took 0.39 to 0.48 s on a loaded host. Other jobs'
changes of state waited for that at first. Now only other deletions do: while none runs, a new job can need a deleted one
only through a parent that the search counts.

## A rerun on a discarded version

The coordinator compared the requested version with the recorded one, which proves a loss only for another store or the
same number. The site has the manifest chain, so it now gets both: if it has the recorded version and lacks the requested
one, no restore is pending. This also covers a site that has ingested past the lost number, and costs about 30 bytes per
site in a rerun or an `assign`.

Jobs that were already waiting still held a slot until their timeout, for 95 to 265 s in one run of the history checker.
The accept request now refuses them. At that moment the comparison is exact enough, since the accepted version is the
disk's newest and the command holds the dataset's writer lock.
