# Labels and stray words refused unambiguous bounds

**Found by** an independent test of the rule for dates without a leading year. `2030-01-08_us_01` beside `2030-01-08_eu_01` refused a bound, as did `test` beside `sales_2030-01-08`.

**Cause.** Any word near a year or two numbers could be a month. A stray word also counted as the newest ingest, so `test` after weeks `51`, `52` and `1` let a bound drop week `1`.

**Fix.** A word after a whole date is no month. A name without a number or a calendar word is left out of the comparison if it is above the bound, where no drop removes it.

**What the input cannot decide.** A word below the bound, such as `latest`, may have the newest rows. A backfill of `day2` after `day7` equals the weekdays of a new week. Both still refuse the bound, as does `1099` after `1103`.

**Tests.** `PartitionOrderTest.LabelAfterAWholeDateAndStrayWordAboveTheBoundRefuseNoBound`, `StrayWordHidesNoWrapAround`, `test_bound_is_accepted_after_a_backfill_of_a_name_without_a_year` (expected to fail).
