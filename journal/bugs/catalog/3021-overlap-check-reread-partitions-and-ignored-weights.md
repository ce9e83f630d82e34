# The overlap check of an append reread partitions and ignored weights

**Found by** an independent test of nightly runs. Beside partitions of 200 files, an append took 17 to 22 s instead of 0.6 s. New sales of the same products were refused as a repetition.

**Cause.** Each file whose probe matched was reached by decoding all files before it. Rows were compared without their weights.

**Fix.** One reader for each partition skips to those files. Rows match only if their weights are equal, or one is a rounding of the other.

**Cost.** That append takes 1.3 to 2.0 s on a loaded host, against 1.4 s for the first. A weighted append that matches a probe keeps 8 more bytes for each row.

**Tests.** `test_overlapping_appends.py`.
