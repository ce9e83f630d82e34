# The documented `pg_restore` exited with 1 for a role with its own schema

**Found by** an independent test of the fixes for restores. The store was restored nevertheless.

**Cause.** `--clean` also drops the schema, which still has the tables of later jobs.

**Fix.** The manual adds `--schema`, which leaves the schema itself alone.

**Test.** `test_store_in_the_schema_of_its_role_is_restored_after_a_job`.
