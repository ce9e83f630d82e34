# Late rows, and deleting a dataset

## Late rows

| Option | Verdict |
|---|---|
| Rewrite the day with its new rows | Not built. A copied partition has lost the digits that its digest and origin need. The whole day would be sampled, copied and labeled again, and its old object stay pinned |
| **A partition `DAY+00000001`** | **Chosen.** An unnamed append is the same with an empty `DAY`, so the rules of retries carry over. Comparisons strip the suffix |

3,000 late rows in a window of 1,048,576 rows of dimension 256 cost the next job of the series 179 kB, against 41 kB without them and 41.6 MB for a
first night. It inherited its plan.

An append needs its day: otherwise jobs would not wait for the day's own ingest, and that would then replace the late rows. Repeating the day's
ingest keeps them, since a scheduler's retry must undo no later command. With `--purge` it erases them, since the user then names all rows that may stay.

## Deleting a dataset

One entry purges every partition of every site, so holders, relays, labels and cached rows follow by the existing mechanism. Two differences from a purge:

- Its rows may return without `--if-version`, which `--all-sites` cannot pass. Fingerprints and keys stay, so a late retry is still refused, and rows that were purged earlier stay so.
- The names from before it no longer count as dropped, or a new dataset's ranges would wait for them.

Stored jobs stay by default, since centers are often wanted after the rows. Their deletion, on request, is part of the same entry.
