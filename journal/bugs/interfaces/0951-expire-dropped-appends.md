# The nightly example dropped unnamed appends

**Found by** an independent test of the clients. After `nightly.py expire`, 3,000 of 6,000 rows remained.

**Cause.** It dropped every name below the window's first day, and `+00000001` sorts before all digits.

**Fix.** Only names that start with a date expire.

**Test.** `test_expire_keeps_partitions_whose_names_are_not_days`.
