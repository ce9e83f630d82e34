# Changed steps and half-years were taken for gaps

**Found by** an independent test of [3060](3060-job-without-a-period-at-the-end-of-a-year.md). A job with bounds waited for the days between weekly names once most names were daily, for the months between quarter ends, and for `2028-03` between the half-years `2028-02` and `2029-01`.

**Cause.** A sequence had one step, and two digits after a year were always a month.

**Fix.** Leading steps of whole weeks, months or quarters are a sequence of their own, in which a skipped week or quarter is still found. Months count as half-years while none follows February.
A year's counters are no longer checked by themselves if the sequence across years has them all.

**What the names cannot decide.** A single longer step, or longer steps after shorter ones, look like an outage, so the job still waits. Monthly data that has only ever had January and February does not wait for March.

**Tests.** `GapTest`.
