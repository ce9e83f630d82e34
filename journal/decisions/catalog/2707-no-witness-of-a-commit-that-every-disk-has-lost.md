# No witness exists of a commit that every disk has lost

An ingest is confirmed, and then its site's disk and every log replica that has its entry are rolled back. `test_diverged_disks.py` shows that the ingest is lost without a message.

The ingest writes to those disks and no others. After the rollback, every byte of the cluster equals that of a history in which the nodes were only stopped for that time, and in which jobs must run.
No program can answer the two differently, and the rows exist nowhere.

| Witness | Why it does not help |
|---|---|
| A further node that stores the index before the confirmation | It is one more replica: the same fault with that node remains, and ingests would need it to be up. A cluster of one site and one relay has none |
| The clock | A gap is also an outage |
| Inodes and change times | A volume snapshot keeps them, and a documented move changes them |
| The client | A scheduler keeps no state for the service, but it can compare the `version` that the ingest printed with `coreset partitions` |

Any holder that has synchronized since the commit is already a witness, and blocks jobs.
