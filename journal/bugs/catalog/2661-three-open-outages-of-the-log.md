# Two outages of the catalog log stay open

**Found by** an independent test of the fix. None loses data, and each is a known issue.

| Symptom | Cause |
|---|---|
| After a promotion without a write quorum, a ready leader serves no result, not even earlier ones | The wait of 2622 covers every route under `/v1/jobs` |
| With zeroed pages in `chunks` and in a `log_entries` table of several pages, no coordinator leads | Without the `VACUUM` (2624), the discarded pages stay allocated, and `CREATE TABLE` fails on that file |

**Fix.** None. A third outage is fixed in 2965.

**Tests.** The first has the strict xfail `test_earlier_result_is_served_after_a_promotion_without_a_quorum`, and the second `test_replica_of_several_pages_is_repaired_although_another_table_is_damaged`.
