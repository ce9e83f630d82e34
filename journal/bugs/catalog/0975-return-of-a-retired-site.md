# A retired site returned with only the rows of the holder that was accepted first

**Found by** an independent test of the operator's tools. `site-accept` ran at a lagging replica, and then at the first
holder. A job was done with 201 of 1,201 rows, or on replaced rows, and the first holder deleted the others.

**Cause.** A retirement cleared the site's partitions, and the first acceptance filled them from its own disk. The other
holder's partitions were already recorded, so they counted as dropped.

**Fix.** A retirement keeps the list and the schema. The first acceptance returns each partition that any holder still
has. The conversion of job store version 2 takes the list from the history.

**Test.** `test_retired_site_returns_with_the_rows_that_a_replica_lacks` and
`SiteRetiredUnderVersion2ReturnsWithThePartitionsOfAllHolders`.

**Cost.** Two fields in a site's entry. Jobs wait for a holder that is down and has partitions that the accepted one lacks.
