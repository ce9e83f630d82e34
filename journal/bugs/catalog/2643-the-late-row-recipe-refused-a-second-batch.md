# The recipe for late rows refused a second batch

**Found by** an independent test of the fix. The manual said to write each batch as a new file, but its command appended the whole directory, and so exited with 8 for the second batch. The error offered `--replace`, which `--append` excludes.

**Cause.** The recipe's test had one batch.

**Fix.** The recipe gives each batch a directory, and the error says so. It offers `--replace` only for an unnamed append. An append of both new and earlier files is still refused.

**Test.** `tests/operations/test_nightly_recipe.py` appends two batches.

**Cost.** None.
