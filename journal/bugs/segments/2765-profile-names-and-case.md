# A feature `Spread` collided with a profile's `spread`

**Found by.** an independent test of the clients

**Symptom.** SQL engines read the profile's own column for the feature.

**Cause.** Names were compared with their case.

**Fix.** All names are compared in ASCII lowercase. A later feature gets the prefix `feature_`, and the later of two regions the prefix `_`.

**Test.** `test_profile_columns.py`.

**Cost.** Such columns have new names.
