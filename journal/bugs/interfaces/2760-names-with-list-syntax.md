# A purge of `[2030]` erased `2030`

**Found by.** an independent test of the clients

**Symptom.** Brackets around a name were removed, and a column with a comma could not be selected. `[[aa]]` became `[a]` in any option, and `--key= --purge` took `--purge` as the key.

**Cause.** CLI11 parses list syntax in values, and has no setting against it. Python passed each column to an option that splits at commas.

**Fix.** Both programs parse through `parse_literal_arguments`, which hides the end of such an argument from CLI11 for every option at once. Column lists are split by the product, where `\,` is a comma, and Python escapes the items of a list.
Matching whole names against each file's columns was rejected: `a,b` could then mean two things.

**Test.** `test_literal_names.py`, `test_feature_selection.py`.

**Cost.** `[a,b]` is no longer a list, which the manual never offered.
