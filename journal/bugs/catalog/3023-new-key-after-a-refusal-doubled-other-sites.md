# A new key after one site's refusal doubled the other sites' rows

**Found by** an independent test of nightly runs. One site refused an `--all-sites` append and asked for a new key. With that key, the sites that had committed added their batch again.

**Cause.** A new key made every append an addition.

**Fix.** An operation's append with a new key is a repetition where an earlier operation without a key ingested the same rows from the same paths, if a site that both select refused that one with a conflict. Once an operation has passed without such a refusal, a new key adds the rows again.

**Limit.** Operations are remembered for 30 days.

**Test.** `test_overlapping_appends.py`.
