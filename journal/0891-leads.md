# Suspected bugs that were not shown

| Lead | What was done |
|---|---|
| `predict` leaves an old output when it opens no file | Run: an input without files is refused, and an empty part replaces the output |
| A job is done while a site without rows holds a copy of another site's disk | Read: the job needs none of its rows, so its result is right |
| A rerun is accepted without its initial centers | Read: it fails with `data_loss` |
| A job waits for relay memory without a timeout | Read: it waits only for jobs that have their memory, each within its own timeouts |
| The same rows without IDs at two sites count twice | Not changed: equal rows are valid data |
| Converting the centers to float32 can double their cost | Not changed: results are float64, and no float32 value lies between two adjacent ones |
| One-hot fields miss the cost limit above k = 2,048 | Run: cost ratios of 0.97 to 0.994 before any fix |
| FAISS on the exported coreset costs 1.029 times its run on all rows | Run: 0.991 to 1.004 over seven seeds, with equal initial centers |

Not examined:

- A takeover on a stalled link takes about 31 s, so a shorter site timeout may refuse the job first.
- A commit that a restarted PostgreSQL primary shows, but never replicated, could be lost in a promotion.
- Releases may wait behind many jobs that wait for a silent node, or behind `pg_dump`.
- A hedged `assign` with four or more holders may reach its budget.
- Clock skew between a site's earlier commit times and the coordinator's orders.
- A killed append that is repeated at another holder, after a drop has changed its name, may add its rows twice.
- Rows that are searched for by their hash, or that keep the column moments unchanged, can avoid the sample index.
- In-memory int64 values near 2⁶² may be merged without an error.
- The labels of the run on 103 GB of Parquet ([0202](0202-thirty-billion-rows.md)) were not verified on this code.
