# Remainders of the fixes of appends, gaps and late rows

**Found by** an independent test of those fixes. They are fixed in [3220](../segments/3220-shared-day-counted-as-late-rows.md) and [3221](3221-failed-retry-voided-a-partial-refusal.md), except for the gaps of [3222](3222-changed-steps-were-taken-for-gaps.md).

| Symptom | Cause | Test |
|---|---|---|
| In a two-day window of 6,000, 1,000 and 200 rows, the shared day's IDs change, unlisted. Before [2882](../segments/2882-ids-beside-changed-columns.md), all were listed | Each night's smaller day counts as late rows. The shift should be refused if the earlier rows at the new value outnumber the new ones | `test_advancing_columns.py` |
| A site refuses an append, a retry finds it down, and the repetition with a key doubles the other sites' batch | `list_partly_refused_partitions` forgets the refusal after any operation without a conflict | `test_overlapping_appends.py` |
| Weekly and then daily names, quarter ends and then months, and half-years such as `2028-01`, `2028-02`, `2029-01` are taken for gaps | The steps of 3060 | `GapTest` |
