# A bound dropped the newest day of day-first dates

**Found by** an independent test of the fix. `--before 12-31-2029` dropped `01-01-2030`, and `--before 2030-Jan-31` dropped `2030-Feb-01`. Beside a stray partition `1`, a Unix time as the bound dropped every ISO day.

**Cause.** The check for ambiguous ranges had no reading for a trailing year or a month's name, and one name of the bound's form sufficed.

**Fix.** A range is refused if it differs with the fields in the order year, month, day. Day-first and month-first are both tried, unless one explains more names. A bound without a year is refused if the names have several.
A number that is no date needs more names of its form than there are dates.

**Limit.** A year of two digits is not recognized: `31-12-29` is also a valid year-first date.

**Tests.** `PartitionOrderTest.RangeThatDiffersFromTheOrderOfTheNamesDatesIsRefused`, `PartitionOrderTest.StrayNameAdmitsNoBoundOfAnotherFormThanTheDates`.
