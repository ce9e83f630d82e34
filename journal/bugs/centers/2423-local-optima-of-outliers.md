# Jobs with k = 50 ended in poor local optima of their outliers

**Found by** the random chains.

**Symptom.** On 14 of 1,101 nights, the centers cost up to 1.021 times a cold job's, and on 8 the cold job was as much worse. Most had k = 50, a few hundred outliers with most of the cost, and a coreset that was exact to 0.05%.

**Cause.** The many starts on a summary, which find good groups of outliers, ran only up to k = 32.

**Fix.** They run up to k = 64, on a summary of eight rows per center. Results for other k are unchanged.
In a trial with 512 summary rows, the two worst chains went from 10 nights above 1.01 to none, and 1.0047 at worst. Of three other chains that had failed, two pass, and one has a night at 1.0101.

**Test.** `test_scattered_outliers_get_equally_good_centers_in_every_job_at_medium_k`.

**Cost.** Those starts, for k from 33 to 64, which were not timed. Outliers that dominate the cost at k just above 64 were not examined.
