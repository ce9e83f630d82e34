# Ingests and pins after years

All figures are the coordinator's CPU time on a heavily loaded host, where it is two to three times that of an idle one. `bench/years` repeats the first two parts.

## An ingest at a site with 8,760 partitions

Its two requests made about twenty passes over the partitions, most in the random order of object IDs and with an allocation for each. Now one pass in
memory order compares the listing with the catalog, and both the planning and the reply use its result. The check for repeated files indexes only those that match
the new ones. An ingest fell from 58 to 20 ms; with one partition it takes 5 to 7 ms.

The rest is linear too: the digest of the partition list, the rules on contents, and the reply's live objects. A listing of only the changes
since a watermark would remove it, but changes the protocol and the rule that a disk proves its own state. It was not tried.

## Stored jobs

With 4 sites and 2,000 done jobs, a job, a status and an ingest cost what they do with none. A deletion rises from 8 to 22 ms, and a start from 0.04 to 0.12 s.

## Stored jobs' pins

The earlier figure of 0.13 s for a start with 3,000 jobs of 800 sites ([2082](../jobs/2082-years-of-use.md)) cannot have included their pins. A pin of 800 sites is a log
entry of 22 KB, and 25 KB in each of the leader's two catalog states, also after its release. Applying 6,000 pins and their releases to one state took 4.9 s
and 148 MB. Following the sites' order, instead of searching for each three times, makes that 1.4 s.

**Not solved:** memory and start time still grow with the stored jobs, by an estimated 430 MB and at least 3 s for 6,000 jobs of 800 sites. Each night's
ingests add to both as well. Only a compaction of the log would bound them.
