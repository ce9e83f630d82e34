# How a purge reaches a replica

## Problem

A drop or purge runs on one holder's host. The other holders must follow, also one that is down.

## Options

| Option | Cost |
|---|---|
| Follow at the holder's next command | Erasure may take a day, or never happen at a holder that no longer ingests. It remains as the mechanism. |
| Each site polls the catalog | Estimated at 15 KB a poll. With 800 sites every 10 minutes, that is 1.7 GB a day, against 30 MB for a night's job. |
| The leader notifies holders that are behind | No traffic without a drop or purge, and none for a site with one holder. Chosen. |

The notification carries no list. The holder reads the catalog itself, so a delayed message cannot erase contents that were
ingested again. The leader stores nothing: it derives who is behind from the catalog, and a new leader repeats the purges.

## Failures

- The simulation's seed 23 left purged rows at a replica. It had crashed between committing and recording the purge, and its
  next collection kept the recorded version and still confirmed. The first guess, an empty disk that confirms, was wrong for
  that seed, but was possible too; both are fixed.
- By reading: the catalog took a holder's followed drop for a new one. A partition that was dropped and ingested again within
  a second could be lost. Records now name the drops that only follow, and list only new purges.
