# Open: a standardized cosine job's profile has centers outside their segments

**Found by** an independent test of the clients. Every segment looked like the mean of all rows.

**Cause.** Unit centers are converted to original units like standardized rows, which are longer.

**Tried, and undone.** The rows' root mean square length, as in [1487](1487-standardized-directions-as-initial-centers.md), suited dense columns. An independent test showed that it raised
the error beside sparse flags about sixfold, and gave negative values for positive spend. A right length needs each segment's raw sums, which no job collects.

**Test.** `test_profile_of_a_standardized_cosine_job_has_centers_near_their_rows` is expected to fail.
