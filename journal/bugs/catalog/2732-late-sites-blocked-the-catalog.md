# The search for late sites blocked the catalog

**Found by** an independent test of the limits. With 800 sites and 28 names of their own, one job held the catalog's lock for over a minute. Twelve waiting jobs slowed every ingest.

**Cause.** Each required name was compared by value with every name of every site. A waiting job repeated its selection after each entry of any dataset.

**Fix.** `name_table.cc` sorts the distinct names once, and the rules work on their indexes. A waiting job selects again only after its dataset has changed.
Unless all of its late sites have changed, it first pauses for 200 times the selection's duration, and at most until its timeout.

**Cost.** One selection on 800 sites takes 21 ms with 28 shared names, 0.11 s with 28 names of each site's own, and 0.19 s with 365 shared ones. With 292,000 distinct names it takes 2.5 s, still under the lock. The list of late sites can lag by the pause. Beside twelve waiting jobs on 40,000 partitions, another dataset's ingest takes 0.07 s, as without them, instead of 0.69 s.

**Test.** `VersionSelectionTest.SitesWithNamesOfTheirOwnAreLateOnlyWithinBounds`.
