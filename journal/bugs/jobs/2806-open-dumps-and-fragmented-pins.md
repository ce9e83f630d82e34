# Open: a dump beside a committing drop, and fragmented pins

**Dumps.** `pg_dump` fails if it takes its snapshot between a drop's check for dumps and its commit ([1630](../../decisions/jobs/1630-postgresql-roles-publications-and-dumps.md)).
`test_dump_succeeds_if_it_starts_while_a_drop_commits` now shows it, by suspending that commit. An ordinary role has no lock that delays a new session's snapshot, and cannot hide a table from a dump.
The remaining fix is to empty and reuse tables, which changes the store's layout. The dump fails with a message, and nothing is lost.

**Fragmented pins.** The budget has no term for a pin's runs of partition numbers, and the pin's log entry is counted but not reserved. With every second of 4,000 partitions replaced at each of four sites,
an assign job's bytes grew by 6 per run between regions, and by 24 in total, to 1% and 4% of its budget. At that rate it takes about 200,000 runs, and twice as many partitions, to reach the smallest budget. That was not run.
