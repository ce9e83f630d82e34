# An earlier export replaced a later one

**Found by** an independent test of a week of nights. An export waited for a site, a later one to the same path ended first, and the earlier labels then replaced the later ones. Journal 2241 left the same open for a host that freezes before its rename.

**Cause.** Exports had no order.

**Fix.** Each output stores its export's position in the log, also a local export's, and an export leaves a later output in place. It is then done, as if it had written first. A hash of the log tells another cluster's output apart.

A lock cannot join that check to the rename, since a frozen host would keep it. Instead, an export gives its temporary file a name that derives from the output's, removes all other such files, and only then checks.
Of two exports, one sees the other's file or its output. A removed file cannot be renamed, so the overtaken export fails with `unavailable`, and an operation repeats it.

**Open.** Arrow can neither complete an S3 upload conditionally nor abort another process's, so a freeze between the check and the completion remains there.

**Costs.** One catalog read, one directory listing and one footer per export. Parquet output has format version 6.

**Tests.** `test_earlier_export_does_not_replace_a_later_one`, `OutputFileTest.CommitThatPausesAfterItsCheckDoesNotReplaceAnOutputThatOvertakesIt`, `test_an_export_does_not_replace_the_object_of_a_later_one`.
