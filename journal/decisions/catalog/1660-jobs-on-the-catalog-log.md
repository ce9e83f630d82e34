# Jobs on the catalog's log

## Problem

A job's record was the only list of the rows that it read, and each holder asked the leader for the retention of all stored jobs.
A restore of the job store therefore undid deletions and pins, and an ingest's cost grew with the number of jobs: after 200
jobs one ingest received 17,131 bytes instead of 6,194, and with 6,000 jobs 256 of 800 simultaneous ingests failed.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Which rows does a job read that is `pinning` in a backup, but has a pin in the log? | Select again; reuse the pin | Reuse it. The sites may still have sessions on those rows, a holder that misses the second pin step could not learn of a change, and a client that saw the first result gets the same one |
| How does a relay accept that job's second log? | Release the job first; a new job ID on the wire; a new session | A new session when a later epoch sends a pin to a session that has a log. A release bars the job for the whole epoch, and labels are stored by job ID |
| What happens to the pin while a holder has diverged? | Release it; empty it; keep it | Empty it. The first plan was a release, but a release is final. A kept pin would let the next leader omit the rows that the operator adopts. Only the diverged holders are probed again, at most every 5 s |
| How is a job listed that has a pin but no record? | Merge pins into each listing; store a failed record | A record, so paging, search and `delete` need no second path. Its pin stays: releasing it at once destroyed rows when an older backup was restored by mistake |
| When are jobs refused after a purge? | In the request only; also in the background | Both, through one function that compares a count of revoked partitions. An entry can commit after its request has timed out |
| Which cached rows does a purge erase? | All of the dataset's; those of jobs that read a purged partition | The second. Each leader repeats the erasure, so the first would empty the cache at every start |
| Which rows has a `recluster` job? | Its own pin; that of its coreset's job | The second. It reads no site, so it must work after the rows have expired, and without a quorum |
| Do a job's log entries count in its report? | No; the log's traffic during the pin step; each call's bytes divided among its entries | The last, for the pin. Leaving it out made a report 2 kB and 75 bytes per site smaller than the links' own counts, and the second option would charge a job for concurrent ingests |

A leader keeps a summary of each job that does not grow with the number of sites. It reads every record once, without delaying
writes; deletions, expiries, purges and estimates search the summaries. An ingest uses neither them nor the job table.

A job that resumed from its pin first reported the earliest version with all of its partitions, which is wrong after a drop.
The state now keeps the log index of each version.

A wrong guess: a job would need a rule for sites that wait for their import. It needs none, since no holder has an
object of an imported partition before its import, and a selection without a holder already waits.
