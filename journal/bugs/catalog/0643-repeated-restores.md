# A second restore, and an empty store, went undetected

**Found by** an independent test of the operator's tools. After a second `pg_restore` onto a new server, a job was done
with 1,500 of 3,500 rows. A newer SQLite backup passed after an older one was confirmed. An ingest against an empty
store recorded the disk without any notice.

**Cause.** New servers assign the same object IDs. A confirmation lowers the commit count. A record removed the evidence
that it carried.

**Fix.** The identity includes the server's system identifier, `FILE.commits` has the epoch of the last confirmation,
and a record of an acknowledged version marks the store as restored.

**Test.** `test_every_restore_to_a_new_server_needs_a_confirmation` and the two tests after it.

**Cost.** `pg_upgrade` changes the identifier, and needs `confirm-restore`.
