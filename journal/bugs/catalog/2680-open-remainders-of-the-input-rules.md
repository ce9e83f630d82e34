# Open: remainders of the rules on bounds, unfinished days and compactions

**Found by** an independent test of the fixes. Each has an expected failure in `test_undecided_inputs.py`.

| Case | Cause |
|---|---|
| `--before` drops the newest day of names such as `123120292300` or `Mon-31-Dec-2029` | `partition_dates.cc` recognizes a trailing year only in 6 to 8 digits, or beside other numbers |
| Sortable `YYMMDDHH` names are refused if most of them end in 1970 to 2099 | The same code reads the day and hour as a year |
| A finished day without rows blocks its table's ingest while another day is staged | The table's staging directory counts against every empty day, whatever it stages. This came with [2511](../input/2511-unfinished-day-was-empty.md) |
| Appends that are compacted into two files count twice beside a new file | Single files and the whole input are compared with stored runs, but no run of input files |

Recognizing date formats one by one does not converge, as the first two rows show. An untried alternative compares the names' order with the order in which they were first ingested,
and refuses a bound that the two orders place differently.
