# A table that replaced equal rows could count twice

- **Found by** an independent test of the clients.
- **Symptom:** A second constant site took the same 40 rows. `excluded_sites` also switched that check off.
- **Cause:** Only a new partition recorded its table, and the client checked a listing, without the excluded sites.
- **Fix:** A table's commit marks every current partition of its site. The planner checks the other sites, so two concurrent calls cannot both pass.
- **Test:** `test_rows_that_equal_the_tables_become_its_own` and `test_rewritten_table_is_not_counted_at_two_sites`.
- **Cost:** The refusal follows the read of the files. Two constant sites can share a table only with filters on the same partition pattern.
