# Several rules forgot that late rows belong to their day

**Found by** an independent test of the core (the first five), and one of the operator's tools (the last).

| How it showed | Cause | Fix |
|---|---|---|
| A registered late file grew from 10 to 30 rows, and a job read 40 | Paths were compared only among files with equal rows | An append may not use a path that one of its peers has registered |
| Two appended files were merged into one, and counted again | The input was compared with the day and all of its appends | It is compared with every consecutive run of them |
| The retry of an append returned a purged shopper | The purge was looked up under the append's own, new name | It is looked up under the parent's |
| An empty ingest with `--allow-empty` kept the late rows of an empty day | It counted as a repetition | It covers the appends. Without a new key it is refused, since it may be a retry |
| `--append --if-version` ignored later appends | A name's version left out its appends | It includes them |
| Adopting a lost append deleted a confirmed one of the same number | Only unnamed appends were adopted as appends | All are. The catalog tells the name without aborting the object |

**Cause.** Each rule derived a day's members from names by itself. `list_append_peers`, `list_current_appends` and `is_append_name` now do. The first two fixes apply to unnamed appends too.

**Test.** `tests/catalog/test_late_rows.py`, and `test_adopted_late_rows_keep_the_confirmed_ones_that_took_their_name`.

**Cost.** Late rows of a purged day need `--if-version`. The catalog has checksums of files, not rows, so it cannot recognize a copied file that mixes earlier rows with new ones.
