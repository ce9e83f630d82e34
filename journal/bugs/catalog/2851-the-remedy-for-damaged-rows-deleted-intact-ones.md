# The remedy for damaged rows deleted intact ones

**Found by** an independent test of the operator's tools. A job's error said to ingest the rows again "with --partition or --replace". For late rows the first replaced their day, and the second drops every other partition.

**Cause.** Four copies of one text predated `--append`.

**Fix.** One text says to repeat the ingest with the options that it had, which the rules for retries make safe. The runbook says the same, and warns that a dropped day takes its late rows along. Messages that said to empty or remove a directory now say to move it away.

**Test.** `test_remedy_for_damaged_rows_keeps_the_others_of_their_day`.
