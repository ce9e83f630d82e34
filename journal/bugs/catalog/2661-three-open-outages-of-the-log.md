# Three outages of the catalog log stay open

**Found by** an independent test of the fix. None loses data, and each is a known issue.

| Symptom | Cause |
|---|---|
| After a promotion without a write quorum, a ready leader serves no result, not even earlier ones | The wait of 2622 covers every route under `/v1/jobs` |
| With zeroed pages in `chunks` and in a `log_entries` table of several pages, no coordinator leads | Without the `VACUUM` (2624), the discarded pages stay allocated, and `CREATE TABLE` fails on that file |
| After an interrupted takeover under another address and one failed seal, the coordinator stands by for its own server | The check of 2620 needs the job store's promise to equal the last epoch, and the failed attempt has raised it |

**Fix.** None.

**Tests.** None, since the reproductions depend on timeouts.
