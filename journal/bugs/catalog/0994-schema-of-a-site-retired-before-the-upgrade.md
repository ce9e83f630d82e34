# A site that was retired under job store version 2 returned without a schema

**Found by** an independent test of the catalog's fixes. Only a stopped replica still had the rows. Jobs were refused for
dimension 0 until that replica was accepted.

**Cause.** That version kept no schema, and an acceptance took it only from a holder that still had the rows.

**Fix.** It also takes the schema of a holder that has collected them. If the accepted holder never had any of them, the leader
notifies the holders, one that has the rows repeats its record, and jobs wait until then.

**Test.** `SiteRetiredUnderVersion2ReturnsWithTheSchemaOfAHolderThatCollectedIt` and
`test_holder_with_the_rows_reports_the_schema_without_an_acceptance`.
