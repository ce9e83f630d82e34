# A standardized cosine job's profile had centers outside their segments

**Found by** an independent test of the clients. Every segment looked like the mean of all rows.

**Cause.** The conversion of [1487](1487-standardized-directions-as-initial-centers.md).

**Fix.** The same.

**Test.** `test_profile_of_a_standardized_cosine_job_has_centers_near_their_rows`.

**Limit.** A cosine job keeps no length for each segment, so all centers have one length.
