# A search that omitted the new day chose the worse of two optima

**Found by** an independent test of the nightly job's speed changes, before any release had them.

**Symptom.** Rows joined the embeddings of two independent categories, and on the last day of 28 the first was filled with zeros. The night cost 1.03 times a cold job's at k = 100 and 300, and up to 1.055 with 5% new rows.
The same test found that a rerun could have another digest, because the early search counted a region that no longer had a reservoir.

**Cause.** The search from scratch began on the stored slices ([3250](../../decisions/centers/3250-overlapping-the-solution-from-scratch.md)). Those are best divided by the first category, and the window by the second. No relocation leads from one to the other.

**Fix.** The early search is removed, and with it both bugs. The search again waits for the new day's first parts.

**Test.** `test_one_day_of_a_long_window_can_make_very_different_centers_better`. The random chains had passed, since their segments have one good optimum.
