# A bound dropped the newest day of dates without a leading year

**Found by** an independent test of two earlier fixes. `--before 31-12-29` dropped `01-01-30`; so did `123120292300` and `Mon-31-Dec-2029` with later days. Sortable `YYMMDDHH` names were refused.

**Cause.** The check refused only the formats that it recognized, so each unknown one was accepted.

**Fix.** The burden of proof is reversed, and the date parser is deleted. `partition_fields.cc` accepts a comparison if every order of the fields gives it, or if a year of four digits leads.
Where fields disagree, the first must count up without a gap, change less often than the other, and not contradict the order of the first ingests. A word that may be a month or a weekday decides nothing.

**What failed.** The order of the ingests alone: one command gives a whole table the same position, a backfill of ISO days contradicts it, and a backfill of day-first names confirms the wrong order.

**What the input cannot decide.** Names without a year that one command added (`12-31` and `01-01`), and a few month ends such as `31-03-30` and `30-04-30` that were not ingested in order, equal ordinary sortable names.

**Cost.** A single bound across labels, such as `us-2030-01-01` beside `eu-2030-01-31`, is refused, since it would drop newer days. So is a bound on `YYMMDD` names while a backfilled day of an earlier month precedes it.

**Tests.** `PartitionOrderTest.AcceptedBoundSelectsTheLaterDaysInEveryDateFormat` (19 formats in three orders of ingest), `BoundIsAcceptedInEveryDateFormatThatSortsByTime`, `test_drop_before_*`.
