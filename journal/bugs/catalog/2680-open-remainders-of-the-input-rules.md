# Open: remainders of the rules on bounds, unfinished days and compactions

**Found by** an independent test of the fixes. Each has an expected failure in `test_undecided_inputs.py`.

| Case | Cause |
|---|---|
| A finished day without rows blocks its table's ingest while another day is staged | The table's staging directory counts against every empty day, whatever it stages. This came with [2511](../input/2511-unfinished-day-was-empty.md) |
| Appends that are compacted into two files count twice beside a new file | Single files and the whole input are compared with stored runs, but no run of input files |
