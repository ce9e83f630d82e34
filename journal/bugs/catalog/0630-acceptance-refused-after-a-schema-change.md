# Open: after a change of the schema, the sequence of the acceptances matters

**Found by** an independent test of the catalog. After a backup, one holder dropped the site's rows and another ingested rows
with other columns. After the restore, the second holder's acceptance was refused, with a remedy that did not apply.

**Cause.** Only the first holder's disk has the drop. Until it is accepted, the site would have rows of two schemas, and dropping
the old ones on a guess could lose acknowledged rows.

**Attempt.** The acceptance dropped the earlier partitions of the other schema. That ended the refusal, but lost acknowledged rows in two
cases that give the catalog the same evidence: the first holder had only renamed its columns, or an earlier restore had hidden its rows.
The tests named `test_acceptance_of_other_column*` show both. Deferring the record until the first holder is accepted would only hide the wait.

**Change.** The refusal stays, and says to accept the other holders first. Nothing is lost.

**Test.** `test_refused_acceptance_of_another_schema_names_the_remedy`.
`test_holders_are_accepted_in_any_sequence_after_a_change_of_the_schema` is marked as expected to fail.
