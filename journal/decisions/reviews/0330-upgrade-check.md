# The upgrade from 0.1.0, and each feature's time

Release 0.1.0's programs wrote copied, registered, generated, appended and replaced rows, labels, and jobs of every kind, on
SQLite and PostgreSQL. The new build returned the same array bytes, report members and labels, and the same `exact_cost` for a new
`assign`. The defects were in states that only the release could produce, and in pairs of features that were each tested alone.

| Defect | Cause | Change |
|---|---|---|
| `site-retire --purge` could not erase an upgraded site, and a site with another ID type could not be repaired | The catalog judged a store's first list of partitions as a new ingest | It always accepts that list, and the leader asks for it |
| A file with IDs that the release had stored at two sites counted twice | Only ingest checked | A job is refused |
| `--initial-centers` with `--standardize` changed 87% of the labels | Centers without a transform were not converted | No transform is the identity |
| A directory that Spark was still writing would be an empty partition, for which no job waits | `_temporary/` is skipped | Refused until a file is committed |
| A pickle of the release failed in `repr` and `fit`; weighted files gave row counts as `cluster_sizes_` | | Fixed |

## Parquet with one column per feature

The release copied such a file once. In place, each thread opened a reader that holds a page and a dictionary per column.
`coreset run --k 100 --assign` on 500,000 x 256 normal values in one row group, on four cores of a busy host, three runs:

| | Site's peak MiB | System CPU s | User CPU s |
|---|---|---|---|
| Release, with a 512 MB copy | 115 | 1.2 to 3.0 | 4.7 to 5.6 |
| One reader per thread | 3,725 | 6.6 to 7.4 | 10.2 to 10.4 |
| 16 open columns per thread, with each reader's columns in parallel | 1,600 | 1.8 to 3.2 | 7.9 to 11.3 |

Skipping pages alone gained little, and Arrow's system allocator nothing: the time went into page faults. Closing a column after
each call would free the rest, but calls are about 1 MB, and each would decode the dictionaries again.

## Remaining gaps

- Jobs of this size take more CPU than the release's: 1.2 to 1.3 times for 600,000 x 64 from a `.npy` file, mostly in `solve`.
- An in-memory `fit` of 2,000 x 12 takes 39 ms, against 360 ms in the release and 6 ms in scikit-learn.
- The index is 4.9% of partitions of 20,000 x 32, and 7.5% of partitions of 200 x 64.
- Labels exist only at the holder that served `assign`. Computing them at export would let a site's certificate read centers.
- Under a neutral name, keys that repeat, or that are a sparse sample of six-digit numbers, still pass as a feature.

After a cancel in `count`, `anchors` or `solve` at k = 8,000, no node used 10 ms of CPU in the next five seconds.
