# `dataset delete` misreported what remained, and returned retired sites

**Found by** an independent test of the core (the first), and one of the operator's tools (all three).

| How it showed | Cause | Fix |
|---|---|---|
| `remaining_job_ids` was empty, while an `assign` job of another dataset served every erased row | Only the dataset's own jobs were listed | The dependents of its deleted jobs are listed too, as by `coreset delete` |
| `coreset partitions` listed no pending purge, while a stopped node had the rows | It listed only datasets with a version | `GET /v1/datasets` has `erasing_datasets`, and the command lists those too |
| A retired site could ingest again, and jobs waited for it | The deletion cleared `is_retired` | It keeps it |

**Test.** `tests/catalog/test_dataset_deletion.py`, whose expectation that a retired site returns was wrong.

**Cost.** None.
