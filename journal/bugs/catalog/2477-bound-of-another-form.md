# A bound of another form than the names dropped every day

**Found by** an independent test of a week of operation. `drop-partition --before 20300104` beside days named `2030-01-04` exited with 0, and dropped all of them. Jobs and label exports compared their bounds in the same way.

**Cause.** Any two names have an order, so nothing showed that 20,300,104 was compared with the year 2030.

**Fix.** `check_range_is_unambiguous`, which all three call, refuses a bound unless some name starts with its fields and separators. A date's field must have as many digits, except that a bound may be the start of a date.
If the names' form has changed over time, it refuses a range that puts a date of the other form on the wrong side. A fleet drop is checked at its submission, and again at each site's commit.
A job checks all of its sites' names together, since one may be late.

The same function now refuses a range that would change if the names were hexadecimal numbers, or fractional years. The evidence for those is a digit before a letter from a to f, and a field after a year's point that is no month.

**What the input cannot decide.** `1.9` and `1.11` without `1.10` are valid as versions and as floats, like `0.5` and `0.25`, with opposite orders. Refusing them would refuse ordinary floats, so the documented order holds.
Likewise `2030-01-04` may be meant as the first of April.

**Tests.** `test_bound_of_another_form_is_refused_for_drops_and_jobs`, `test_bound_on_fractional_years_or_hexadecimal_names_is_refused`, `PartitionOrderTest`.

**Cost.** A bound such as `z` beside dates is now refused; `9999-12-31` has the same effect.
On 800 sites with 28 names each, the check takes 0.8 ms of CPU time instead of 3.5 ms if they share the names, and 41 ms instead of 3.4 ms if all differ.
