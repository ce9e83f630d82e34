# The placeholder of an erased center took a segment's rows

**Found by** two independent tests, of the core and of the analytics. After a purge and the deletion of a series' last job, the segment with 90% of the rows got an outlier's ID, which was not in `relocated_ids`.

**Cause.** The centers of tiny segments are erased, and the mean of the others holds their index. The next night took that mean for an earlier center. It lies inside a real segment, and could win half of its rows.

**Fix.** The stored centers list the erased IDs, in format version 2. The matching leaves them out, gives them to the remaining centers and lists them. `changed_row_share` is null on that night.

**Test.** `test_series_purge.py`.
