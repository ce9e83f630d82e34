# The catalog orders a table's ingests

`ingest_table` runs one operation per site, and none at a site that has neither files nor partitions. A retry must not undo a later call at any site.

| Option | Why not |
|---|---|
| Keys at each site, as before | A key is new at a site that the first attempt did not contact |
| A command for every site | Idle sites would have to be up, and would get a first version, which ends jobs' wait for them |
| The last snapshot of each site | Misses the idle sites, and two filters on one snapshot |
| The last snapshot of the dataset | Refuses schedulers that each serve their own sites |

Each command carries its call's `TableSelection`. From its first commit on, a call counts for every site that it covers: its constant site, or all but the excluded ones.
Calls are ordered by the table's history, and otherwise by their first commits. A superseded command is refused unless it has no effect.
The history is Delta's version, or Iceberg's sequence number and then the snapshot's time, which orders rollbacks and format version 1.

A first version ordered every call that had a commit by that commit alone. An earlier snapshot then passed for the later one after it had reached a site that the later call excluded.

A `key` that no commit has had asks to go back, as for any ingest. So the retry of a call with its own key is recognized only if an earlier attempt committed at some site.
