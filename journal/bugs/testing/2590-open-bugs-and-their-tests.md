# Open bugs and their tests

Each test asserts the correct behavior and is a strict expected failure, so a fix removes only its mark. Where a refusal is also correct, the test accepts one.
The causes come from reading the code.

## Found by a review of the manual and the journal

| Bug | Cause | Test |
|---|---|---|
| Every ID is given up after a changed constant under cosine | Unit centers do not show a constant ([2882](../segments/2882-ids-beside-changed-columns.md)) | `test_advancing_columns.py` |
| Chosen rows avoid the sample | The hash and an inherited projection can be computed ([1301](../coreset/1301-open-rows-chosen-by-their-hash.md)) | `test_chosen_rows.py`; the projection was not reproduced |
| A rollback of a site and the log loses an ingest | No witness remains | `test_diverged_disks.py` |
| Constants of 0.1.0 are rounded or refused | Its format has no rounding errors | `test_upgraded_rows.py` |
| A dump fails beside a drop | [1630](../../decisions/jobs/1630-postgresql-roles-publications-and-dumps.md) | `test_postgresql_backups.py` |

The input cannot decide these, but they have [tests](3227-more-tests-of-open-bugs.md) too: ambiguous CSV files ([2772](../../decisions/input/2772-equal-files-with-two-readings.md)) and most partly read readers
([1611](../../decisions/input/1611-spent-streams-and-stale-directories.md)).
