# Open: two retries that equal a new command

**Found by** a review of the code. If a command completes and only its exit status is lost, its retry reaches the site with
the same arguments and state as a deliberate new command.

| Retry | Effect | Why it stays |
|---|---|---|
| An ingest without `--key`, after its rows were dropped or purged | The rows return | Refusing it would refuse every new ingest of a purged day. It is refused if the first attempt was interrupted ([0608](0608-interrupted-command-recorded-late.md)), or had a key |
| `drop-partition`, after the name was ingested again | The new rows are dropped | Refusing it would refuse every second drop of a name, and the command has no key to tell them apart |

No rule can separate them. The histories "ingest, drop, deliberate ingest" and "ingest, drop, retry" consist of the same
commands on the same files, and differ only in what the caller saw after the first process had exited. The same holds for
"drop, ingest, drop". A time limit would refuse the usual correction, a drop and an ingest within seconds, and miss a later retry.

The tests show the contradiction: `test_restored_purge_spares_the_rows_that_were_ingested_again` needs the third command of "ingest, purge, ingest"
to add the rows, and the first test below needs the same command not to. Only the caller can supply the difference. Requiring a key for both commands
would break every program that follows the released documents, and a generated key differs in each process.

**Test.** `test_retry_of_a_completed_ingest_brings_no_purged_rows_back` and `test_late_retry_of_a_drop_spares_a_later_ingest`
are marked as expected to fail.
