# `predict` refused files that `run` had accepted

**Found by.** an independent test of the clients

**Symptom.** A pandas part without rows had "integers in some files and strings in others". A Windows-1252 header lacked the model's feature.

**Cause.** The types of a file without rows counted. A model has its names from JSON, which replaces invalid UTF-8.

**Fix.** Only files with rows are compared. A model's name stands for the column whose name gives it by that replacement, if only one does. Refusing such headers was rejected, since it would stop datasets that have them.

**Test.** `test_predicted_files.py`.

**Cost.** None. Names that differ only in invalid bytes still need `--feature-columns`.
