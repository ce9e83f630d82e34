# A purge left the rows of an ingest that was killed at another holder

**Found by** an independent test of the catalog.

**Cause.** The holder erased only the digests that the catalog listed, and the catalog had never seen these. If the killed ingest
was the holder's first, the catalog did not know the holder, and did not notify it.

**Fix.** A holder's reservation is stored in the table `catalog_reservations`, and a first ingest makes one before it writes a
row. Every purge, even one that covers nothing recorded, is sent to the nodes with a reservation too. Such a node records its
interrupted version before it follows the catalog, and the orders decide whether the purge covers it. At a retired site it drops that version.

| Option | Result |
|---|---|
| Notify every node of the region | Rejected: a nightly purge at each of 200 sites would cause up to 40,000 calls |
| Add the holder to the site's entry | Rejected: after a restore, jobs would wait for a node that never had a version |
| A table of its own | Kept |

**Tests.** Those in `test_holder_purges.py` whose names start with `test_purge_erases`.

**Cost.** One more commit in the job store for each command that changes a site, and two for a holder's first ingest; their time
was not measured. A purge that concerns a holder completes its interrupted command, as the holder's next command would.
The job store has no reservation from before the upgrade; `site-collect` erases those rows.
