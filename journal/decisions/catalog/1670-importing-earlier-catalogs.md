# Earlier catalogs are imported once, and their rows stay in place

## Problem

Three releases stored a catalog in job store tables (versions 1 to 6) and each holder's history in manifests (formats 1 to 5). The log and
the object headers replace both. Every such store must open whole, without a command on a site's host, even if a node is killed.

## Options

| Question | Option | Result |
|---|---|---|
| The tables | Run the released migrations to version 6, then import | Keeps the merge rules that version 3's migration calls, about 1,300 lines |
| | Read whichever version exists | Chosen. Later versions only added fields, so one reader covers 2 to 6, and one query covers 1 |
| A version of job store 1, which lists no partitions | A flag that every reader of the catalog checks | One missed check gives a job fewer rows |
| | One placeholder partition without a holder | Chosen. Jobs wait, and drops, purges and retirements cover it, by the ordinary rules |
| Equal contents that returned under their name | One partition per lifetime | An object is bound once, so a replica with one copy could not serve both |
| | Jobs pin the last one, which keeps each version's file names | Chosen |
| Acknowledged rows that the catalog lacks | Commit them | Replays a disk's commands, which is the design that the log ends |
| | A watermark that no log has | Chosen. The holder is diverged like any other, and `site-accept` decides |
| A job store that the earlier release took for a copy | Refuse it | A trial upgrade on a copied directory would fail. Only a recorded restore, or a commit count above the store's, is refused |

A placeholder has the digest of a whole version, which a manifest also has. So the holder's import repairs a job whose history rows
were damaged, with no further code.

## What failed

- The first report of an earlier job took its file names from the holder's newest object. Stores written by the earlier programs showed
  renamed files in 4 of 7 reports, and in 6 of 7 for job store version 2. Imported pins now use the imported lists.
- A bound such as `--first-partition +00000002` excluded the placeholder, so the job would have omitted the site. Selection now waits for it.
- Sketch files of format 1 have a segment number in their names, which the first listing missed.
- A crash at each mutation of the memory file system found an unsynced removal of the job markers.
- A backup on which the earlier release ran again after an upgrade looked like a lagging replica, and its tables would have been dropped.
  Tables that are newer than the import are now refused.

## Cost

A synthetic catalog of 800 sites, 365 daily partitions each and 336 jobs took 3.7 s to convert and 1.7 s to apply, on a shared host. Its entry has 51 MB,
which crosses the link to each log replica once. Three sites with a few partitions were imported 0.2 to 1.0 s after their cluster's start.

## Limits

Manifest formats 1 and 2 record no acknowledgment, so their interrupted commands need `site-accept`. A restore that the earlier release had not yet
noticed shows only at the holders that have the lost commands.
