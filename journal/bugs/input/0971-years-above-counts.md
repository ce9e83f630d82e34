# A header of years above counts was read as a row

**Found by** an independent test of the clients.

**Symptom.** The line `2021,2022,2023,2024` got a center, and `predict` shifted every label by one row, although the model had those names.

**Cause.** A numeric header was suspected only above fractions or with 10 columns, and the model's names were not consulted.

**Fix.** Three or more ascending integers within 1% of each other are ambiguous unless another sampled line has that pattern. The model's names
make such a line a header, and make any other numeric line ambiguous.

**Test.** `tests/interfaces/test_csv_row_positions.py`.

**Open.** Without such a model, `1,2,3` above counts is also a valid row, and two close ascending values are too common in data. The case
`[1, 2, 3]` is expected to fail.
