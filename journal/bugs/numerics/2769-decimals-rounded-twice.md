# Decimals and their digits in CSV had two digests

**Found by.** an independent test of the clients

**Symptom.** A replica from the other format was refused. A decimal(38,0) column above 2⁵³ lost its low digits without a recorded error, and so did CSV integers from 2⁶³ on.

**Cause.** A decimal was divided in long double and then rounded to float64.

**Fix.** It becomes the nearest float64, or the exact integer if that fits 64 bits, by the rule for CSV. Registered files are decoded again by every job and verified, so those without `SourceFile.has_nearest_decimals` keep the former arithmetic.
At first, an append with decimal weights then counted twice if it was repeated after the upgrade, since every checksum of its rows had changed. An append that has the bytes and features of a stored file is now refused without a new key.

**Test.** `test_decimal_exports.py`, `test_reweighted_appends.py`.

**Cost.** A partition with such values has a new digest when it is ingested again, so it must be ingested again at every manual replica. Reading 20 million decimals took 1.9 CPU seconds instead of 11.1.
