# Open: rows that are chosen by their hash avoid the sample

**Found by** a review of the documented limits. Beside a million Gaussian rows, a second cluster had 40,000 rows, all chosen for an
index value u above 0.8. With k = 4 the job was done with an estimated error of 4.1%, and the coreset's cost around the origin was 19%
too low, at both seeds tried. Without the choice it erred by at most 0.3%.

**Cause.** u is a public function of a row, its site and its partition, and a job reads only rows with a low u. The choice needs that
function. Deleting the rows nearest to an earlier coreset's from that cluster, as a user might, left the error at 0.3%.

**Attempt, undone.** A checksum of the whole segment went into each row's identity, and the error fell to 0.25%. But one changed row then
resamples its segment. The `upsert` night of `bench/nights --workload=embeddings --rows=300000 --k=8 --sites=4` reused none of its rows instead
of 85%, and sent 1.79 instead of 0.39 MB between regions. That breaks the row cache's promise on ordinary data, and every index would have to be rebuilt.

A secret key would make the result depend on more than the seed and the rows. The job's seed cannot enter u, because ingest stores the
sample before any job, and the default seed is public too.

**Test.** `test_cluster_of_rows_that_were_chosen_by_their_hash_holds_epsilon` is expected to fail, and passes without the choice.
