# Three rules for tables lost rows or read sums

**Found by** an independent test of input files.

- A fully quoted first row became the header if row 2 had a bare `NULL`, since the rule counted quotes. It now needs a bare finite number there.
- `1,250.50` beside a column of three digits was skipped, since more commas looked like thousands separators than the line had extra fields. At least as many now suffice for the refusal.
- `Total` in the last two rows, or in the first and last, counted as a category. A last run now needs three rows, and a first row counts only for labels with an ordinary meaning, such as `All`.

**Cost.** A category named `Total` in only those rows is refused.

**Tests.** `csv_reader_test.cc`, `test_feature_selection.py`.
