# Segment IDs beside a changed column or scale

**Found by** two independent tests of the clients, and a review of the journal.

| Symptom | Cause | Fix |
|---|---|---|
| With skewed amounts and an advancing date, the largest segment's ID went to a neighbor, unlisted | Whether rows had stayed at an earlier center was measured along one line through all columns. A wide neighbor's spread in the amounts covered the date's step, and a tight segment's did not | The compared and the omitted columns must each contain that center |
| With late rows on both nights, every ID was listed | No column was constant in all centers | If the check fails, and centers with over four fifths of the rows agree in the costliest column on both nights, the earlier centers are shifted by that change and checked again |
| An expired outlier's ID named an ordinary segment, unlisted | The column that set it apart looked newly constant, and was omitted | Such a column is omitted only if the check fails with it |
| Under standardized cosine distance, unlisted IDs shared 0 to 7% of their rows with the earlier segment | Directions were compared in the new units. New means turn a row by an angle that depends on its length, which unit rows lack | An ID is listed if its direction reaches another center at a quarter of the typical length, or at four times it |

Omitting the late rows' column, instead of shifting it, cannot tell a segment's center from the center of its late rows.

The first version required only that half of the centers agree. An independent test of the fix showed that a sliding window of two days then looks like late rows: all rows of the shared day changed their IDs, unlisted.

**Tests.** `test_advancing_columns.py` and `test_standardized_ids.py`. Three tests of late rows required the warning, and now require the IDs.

**Open.** If a constant column changes under cosine distance, every ID is listed, with a warning. The unit centers do not show that the column was constant, and initial centers from a file have nothing else.
