# `assign --newest` ignored a retired site in `--site`

**Found by** an independent test of the operator's tools. The job was done with the other sites' rows.

**Cause.** The check of the names accepted every site of the catalog, and the job's site list then omitted the retired ones.

**Fix.** It is refused, as it is without `--newest`.

**Test.** `test_assign_of_the_newest_rows_refuses_a_retired_site`.
