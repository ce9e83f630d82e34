# Saved centers of a standardized cosine job lost their IDs

**Found by** an independent test of the clients. With d = 256, `--initial-centers` changed 61 to 76% of the labels of unchanged segments.

**Cause.** Unit centers were converted to original units like standardized rows, which are about √d times as long. The next job's other mean then turned them √d times too far.

**Fix.** `restore_original_centers` first gives them the rows' root mean square length.

**Test.** `test_saved_standardized_cosine_centers_keep_their_ids`.
