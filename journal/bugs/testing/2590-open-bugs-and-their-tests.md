# Open bugs and their tests

Each test asserts the correct behavior and is a strict expected failure, so a fix removes only its mark. Where a refusal is also correct, the test accepts one.
The causes come from reading the code.

## Found by an independent test of the operator's tools

| Bug | Cause | Test |
|---|---|---|

## Found by an independent test of the clients

| Bug | Cause | Test |
|---|---|---|
| The largest segment's ID moves unlisted | The check of a cluster counts the omitted date | `test_advancing_columns.py` |
| Equal rows get two centers; `--allow-precision-loss` is ignored | Only some partitions get an origin | `test_float32_limits.py` |
| A column near 1e-50 is constant | It underflows before it is scaled | The same |

## Found by independent tests of nightly use, erasure and limits, and by a code review

| Bug | Cause | Test |
|---|---|---|
| The log grows without bound | It has no snapshots | None: it takes millions of files |

## Found by a review of the manual and the journal

| Bug | Cause | Test |
|---|---|---|
| Large close values beside 0 are merged | That column gets no origin ([1600](../../decisions/input/1600-origins-before-rounding.md)) | `test_float32_limits.py` |
| Every ID is given up after late rows, or a changed constant under cosine | Only constant columns are omitted ([1620](../../decisions/centers/1620-segment-ids-by-overlap.md)) | `test_advancing_columns.py` |
| Chosen rows avoid the sample | The hash and an inherited projection can be computed ([1301](../coreset/1301-open-rows-chosen-by-their-hash.md)) | `test_chosen_rows.py`; the projection was not reproduced |
| A rollback of a site and the log loses an ingest | No witness remains | `test_diverged_disks.py` |
| Constants of 0.1.0 are rounded or refused | Its format has no rounding errors | `test_upgraded_rows.py` |
| A dump fails beside a drop; a full disk blocks a conversion | [1630](../../decisions/jobs/1630-postgresql-roles-publications-and-dumps.md); a conversion writes headers | `test_postgresql_backups.py`; the conversion was not reproduced |

The input cannot decide these, so they have no test: ambiguous CSV files ([2772](../../decisions/input/2772-equal-files-with-two-readings.md)) and most partly read readers
([1611](../../decisions/input/1611-spent-streams-and-stale-directories.md)).
