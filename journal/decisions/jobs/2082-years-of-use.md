# Years of use

All figures are the coordinator's CPU seconds on SQLite, on a loaded host, where one request varied by up to a factor of two.

## 3,000 stored jobs of 800 sites

A deletion already took 0.01 to 0.03 s. But a new leader parsed all records, 285 MB, to build its index: that thread took 1.7 s, mostly in
the allocator. It also read the record of every deleted job, which keeps its version list while a later night depends on it.

Schema version 8 stores an outline beside each record, in the same transaction: the record without the fields that grow with sites and
centers. Further columns of `jobs` were rejected, since SQLite reaches them only through the record's overflow pages. An outline names its record's
checksum, and one that is stale, missing or damaged is made again from the record. A restarted coordinator now takes 0.13 s in all.
When all 800 sites start with it, it takes 1.8 s or more, in threads that serve connections; the outlines did not change that.

The index is kept in order instead of being sorted for each release, and the row cache considers 64 jobs instead of all. Deletions and releases
still pass once over the summaries in memory, and a search without a match over the table (0.04 s).

## 8,760 partitions at each of 10 sites

| Request | Whole | With a page |
|---|---|---|
| A job's status | 0.002 s | |
| `report.json` | 0.52 s, 13 MB | 0.034 s, 0.16 MB with 100 partitions a site |
| The dataset's partitions | 0.61 s, 12 MB | 0.038 s, 3 KB with the last one. Sorting all partitions first took 0.22 s |

Without paging parameters both lists are whole, as before. The status page, label exports and Python's cost curve ask for a page.

**Not solved:** an ingest costs the coordinator 22 ms, against a target of 5 ms, and its client 0.7 s. Over half of the former compares the holder's
listing of all its objects with the catalog. Removing that needs a request that lists only the changes since a watermark.

## A short job behind long ones

Ordering the queue by size would starve long jobs, and frees no slot. Instead one further slot takes a job whose estimated computation is at most a tenth
of each running job's, if its memory fits. Ordinary slots are offered first, so a long job waits for at most one short job each time that memory
becomes free. The estimate ignores the links. The short job's wall time beside four long ones was not measured.
