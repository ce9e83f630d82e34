# A waiting drop undid a later ingest of earlier contents

**Found by** an independent test of recent fixes. While a drop waited for its lock, another holder dropped or replaced the partition and ingested its
earlier rows with a new key. All commands exited with 0, and the partition was gone.

**Cause.** `check_later_commands` treated all contents that the site or the holder had as a copy. That included the holder's stale contents, and those
of a later ingest at the same holder.

**Fix.** Contents count as a copy only if the site had them when the wait began, or an earlier command at the holder was storing them, and no
command has removed them since.

**Tests.** The three `test_waiting_*_undoes_no_later_ingest_*` tests; `test_waiting_drop_removes_a_later_copy` guards the copies.
