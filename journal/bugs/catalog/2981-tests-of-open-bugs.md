# Tests of open bugs that had none

Each is a strict expected failure, and accepts a refusal where one is correct.

| Bug | Cause | Test |
|---|---|---|
| A bound drops the later of two days that one command added | [2730](2730-bounds-on-dates-without-a-leading-year.md) | `test_undecided_inputs.py` |
| An append repeats part of a file, or rounded rows in another order | [2739](2739-append-repeated-stored-rows.md) | `test_overlapping_appends.py` |
| A job lacks a skipped hour, `300103` or `day2` | [2731](2731-job-without-a-skipped-day.md) | `test_missing_days.py` |
| Close values beside a fill value share a center | [2880](../numerics/2880-exact-fits-split-and-merged-rows.md) | `test_float32_limits.py` |
| `assign` with an exact fit labels rounded dates | [2883](../numerics/2883-fill-value-hid-the-rounding-of-labels.md) | `test_float32_limits.py` |
| A model of two column orders reads by position | [2773](../input/2773-order-of-columns-without-a-header.md) | `test_column_order.py` |
| A killed export leaves its temporary file | [2708](../interfaces/2708-exports-left-temporary-files.md) | `test_label_export.py` |
| A purge does not refuse an expired file | [2830](../../decisions/catalog/2830-the-log-removes-attachments-and-keeps-its-entries.md) | `test_log_compaction.py` |
| A new replica cannot copy an upgraded column with a large offset | Its first holder has only the float32 roundings | `test_upgraded_rows.py` |

Two more are [tested](../testing/3227-more-tests-of-open-bugs.md), although the same input must also give the other outcome:

- A late `site-retire` without a key equals a deliberate second retirement ([2706](2706-foreign-files-and-emptied-replicas.md)).
- An earlier release's header has no key, so the retry of its adopted append equals a deliberate second append with a new key ([2700](2700-adoption-applied-the-rules-for-retries.md)).
