# `--before` dropped the newest days of names without a year

**Found by** an independent test of the bounds. One command added `12-31` and `01-01`, and `--before 12-31` dropped the second.

**Cause.** Only the order of the ingests showed that names had started again, and the names of one command have none.

**Fix.** Without that order, a first bound is refused if the names have two numbers, one of which takes the values 1 and 12 but at most six in all, and the bound separates the lowest name from the highest.
`BoundOnDaysWithoutAYearThatOneCommandAddedIsRefusedOnlyAcrossTheEndOfAYear` tries windows of 2, 3 and 45 days from every day of a year, and none inside a year is refused.

**Rejected.** Refusing at any gap: a month's days without a holiday are ordinary.

**Open.** `31-03-30` and `30-04-30` are also valid days of 2031 and 2030, and `52` and `1` also counters. A window of over six months is not recognized either.

**Test.** `test_drop_before_keeps_the_later_of_two_days_that_one_command_added`.
