# `--feature-columns '*'` omitted the numeric columns beside a list

**Found by.** an independent test of the clients

**Symptom.** A table with two numbers and a list of three gave a job of dimension 3.

**Cause.** The wildcard used the default inference, which prefers a list.

**Fix.** It is refused, since a list must be the only feature. Files that are already registered keep their reading.

**Test.** `test_feature_selection.py`.

**Cost.** Such a command must name the list, or ignore the other columns.
