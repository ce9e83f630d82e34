# Light rows with fill values gave a coreset of 0 or 4 times the true cost

**Found by** an independent test of accuracy, with weights of a half-life of 7 in 730 days and the fill value −9999999. The job was done.

**Cause.** The rounding cost of [0711](../coreset/0711-calibration-before-rounding.md) was measured around each row's anchor. A light row can have
a center of its own, but an anchor 10⁷ away. One float32 step then changed the cost by more than the whole scatter, and the scale with it.

**Fix.** It is measured around the row's center, which is where calibration scales the row.

**Test.** `test_light_rows_with_fill_values_do_not_change_the_cost_of_the_coreset`.

**Cost.** Algorithm version 10. The coordinator holds a float64 copy of each of the up to 12 parts that it labels at once.
