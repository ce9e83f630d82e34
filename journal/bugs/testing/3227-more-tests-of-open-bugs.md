# More tests of open bugs

Each is a strict expected failure that waits only for events, and accepts a refusal where one is correct. Where the same input must also give the other outcome, a fix needs new evidence, such as an option or a record.

| Bug | Same input as | Test |
|---|---|---|
| An empty job store at a wrong path takes over | The replacement of a lost one | `test_log_restores.py` |
| Damage to a log table of several pages and to another table leaves no leader | | `test_log_restores.py` |
| A late `site-retire` without a key undoes a return | A second retirement | `test_dataset_command_retries.py` |
| A keyed retry undoes a local correction, or one at earlier paths ([3080](../catalog/3080-keyed-retry-undid-a-correction.md)) | A retry of the original ingest | `test_first_attempts.py` |
| A partial mirror gives a partial day | A smaller day | `test_copies.py` |
| A moved manual replica takes a removed site along | | `test_moved_holders.py` |
| A rerun fails after its original's damaged source is restored | | `test_shared_parts.py` |
| A restored relay keeps purged rows | | `test_leftover_rows.py` |
| A killed ingest's rows are not a pending purge | | `test_directory_ownership.py` |
| Rows that an earlier release removed return in another order | New rows | `test_upgraded_appends.py` |
| The retry of an earlier release's adopted append adds it again | A second append with a new key | `test_upgraded_appends.py` |
| A partly read Arrow reader loses its first rows | A shorter table | `test_omitted_rows.py` |
| Six forms of CSV are misread | An ordinary table | `test_ambiguous_files.py` |
| A job waits for the days after a single weekly name | An outage | `test_missing_days.py` |

The others still have none. They need a second clock, an earlier release's programs or new fixtures, a race inside the leader, or a catalog of a year.
