# Open: `changed_row_share` is too low if many rows are tied between earlier centers

**Found by** an independent test of the clients. On a sliding window with one-hot weekdays, the report has 0.122 for a true 0.187.

**Cause.** Inferred: the new weekday's rows are almost equidistant from centers that differ only by weekday, so quantization noise picks their
earlier label. The whole coreset gives the same share. The checks of [1102](1102-changed-share-from-noise.md) do not see the rows' margins.

**Attempts.** Each added noise of the coreset's size to its rows again, in NumPy, on four such windows and six Gaussian or heavy-tailed sets.

| Quantity | Weekdays | Others |
|---|---|---|
| Error of the share | 0.020 to 0.065 | Up to 0.015 |
| Change of the share, to extrapolate to no noise | −0.002 to 0.011, mostly in the wrong direction | Up to 0.003 |
| Weight whose outcome changes, to report `null` | 0.06 | Up to 0.097 |
| The same, less a third of that at three times the noise | 0.03 | Up to 0.020 |

None corrects the share, and a limit that is low enough would also withhold correct ones. Only unquantized rows resolve such margins, and
no site receives a center in a clustering job. `assign --compare-with` counts them exactly.

**Test.** `tests/interfaces/test_later_rows.py`: `test_changed_row_share_with_a_new_weekday`, expected to fail.
