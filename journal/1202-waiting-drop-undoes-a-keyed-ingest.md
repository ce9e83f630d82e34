# Open: a waiting drop undoes a later ingest of earlier contents

**Found by** an independent test of recent fixes. While a drop waited for its lock, another holder dropped or replaced the partition and ingested its
earlier rows with a new key. All commands exited with 0, and the partition was gone.

**Cause.** `check_later_commands` treats contents that the site or the holder had as a copy.

**Untried fix**, for lack of time to test it. Do not exempt them if a later removal or a new key shows that the ingest was no copy.

**Test.** `test_waiting_drop_undoes_no_later_ingest_of_earlier_contents`, expected to fail.
