# A copy erased a site's column names, and a new disk's names were ignored

**Found by** a review of the code, and reproduced on a local cluster. After an `.npy` copy of a partition, jobs had no feature
names. After a lost disk, an ingest that corrected the names again was acknowledged without effect.

**Cause.** The catalog took missing names for new ones. A disk's first names had order 0, so they lost against any correction.

**Fix.** A record without names keeps those of the stored rows. A holder's first names count as a correction if the site never had
them and the ingest has read them for all of the holder's rows. Otherwise names that differ are refused.

**Tests.** `tests/interfaces/test_holder_columns.py`.

**Cost.** The catalog keeps a checksum of each list of names that a site has had. Only a holder with the current names can go back to earlier ones.
