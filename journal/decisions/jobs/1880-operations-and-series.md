# One host runs the night: operations and series

## Problem

A night took four commands on each of 800 hosts, and the scheduler had to store the previous job's ID.

## Where a site runs the command

| Option | Verdict |
|---|---|
| In the daemon, with the readers as a module | Not built. Arrow and an ingest's 64 MiB segments would stay in every idle site, a reader's crash would end the daemon, and a blocked read could not be cancelled |
| **In a child `coreset` process** | **Chosen.** It is the local command's code. A site's median resident size went from 23.4 to 24.4 MB after two ingests |
| The leader commits a drop itself | **Chosen** for drops, which need no disk. A dead site does not delay them |

The child costs about 85 ms of CPU time to load 137 shared libraries, and 27 ms to parse a configuration of 800 sites and exit.

## Retries

The relays keep no state, and a site only caches its result. The leader repeats one request until each site has answered, so no
restart needs a recovery step. Two values of the record make that exact:

- The command ID is the digest of the operation's ID. An append that must take another name derives its next ID from the previous one.
- The base is the catalog's index at submission. A site that starts an hour late thus cannot undo a command from that hour.

## The head of a series

Committing the head after the job is done leaves a window in which a restore hides a done job. Committing it before leaves a cancelled
job as the head. Instead the job's pin, which exists anyway, appends it to the series. The head is the last of those jobs whose record is
done, and a pin whose record is lost is a refusal. One unfinished job per series keeps the chain linear, and lets a keyless repetition
return that job. A job that a restore returns as unfinished, and that is then refused, is skipped although it was once done.

## Measurements

800 sites in 4 regions on one host with 32 cores, links of 20 Mbit/s and 150 ms, and 1,000 rows of dimension 32 per site and day.
Other programs kept the load above 130, so the wall times are upper bounds. One run each.

| Command | Wall time | CPU seconds of the sites | Of the coordinator | Bytes between regions, with the catalog's log |
|---|---|---|---|---|
| `ingest --register`, second day | 11.9 s | 118 | 4.6 | 0.92 MB |
| `export-labels` | 10.5 s | 128 | 3.6 | 0.09 MB |
| The same, over existing files | 12.4 s | 174 | 3.3 | 0.08 MB |
| `drop-partition --before` | 2.2 s | 0.3 | 0.4 | 0.28 MB |

The link emulator does not carry the sites' own requests to the API. Over an existing file, each export searches every store on its
host for a registration of that file, which is quadratic only when all sites share a host.

## What failed

- The first export at 800 sites had finished at 2 of them after a minute. Each site fetched the job's whole report, which the leader encodes
  under the catalog's lock. Requests timed out, and their retries filled the connection limit. Filtering by certificate before the
  encoding did not help, since a local cluster's sites have the API token. The export now asks for `report.json?site=`.
- GCC 15 destroyed a nested aggregate twice when a later designated initializer threw, so a refused output path crashed the child.
