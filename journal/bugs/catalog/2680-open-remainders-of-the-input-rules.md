# Open: remainders of the rules on bounds, unfinished days and compactions

**Found by** an independent test of the fixes. Each has an expected failure in `test_undecided_inputs.py`.

| Case | Cause |
|---|---|
| Appends that are compacted into two files count twice beside a new file | Single files and the whole input are compared with stored runs, but no run of input files |
