# Open: changed steps and half-years are taken for gaps

**Found by** an independent test of [3060](3060-job-without-a-period-at-the-end-of-a-year.md). A job with bounds waited for the days between weekly names once most names were daily, for the months between quarter ends, and for `2028-03` between the half-years `2028-02` and `2029-01`.

**Cause.** A sequence had one step, and two digits after a year were always a month.

**An attempt, undone.** Commit `61ee266d` made leading steps of whole weeks, months or quarters a sequence of their own, counted months as half-years while none followed February, and no longer checked a year's counters by themselves.
An independent test then got a done job without `2030-03` after a history of yearly, half-yearly or two-monthly names, and a new false wait after three Mondays. A silent partial result is worse than a wait that names its cause, so the earlier rule is back.

**What the names cannot decide.** A single longer step, or longer steps after shorter ones, look like an outage.

**Tests.** `test_job_does_not_wait_for_the_days_of_a_single_weekly_name` is expected to fail. `GapTest` has the yearly history.
