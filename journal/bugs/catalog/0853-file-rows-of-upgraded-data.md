# Labels of upgraded rows had a wrong file_row

**Found by** an independent test of the upgrade.

**Symptom.** Release 0.1.0 ingested 1,000 rows with `--skip-invalid-rows`, and skipped row 3. After the upgrade, a join on
`file_row` gave 646 rows another row's label.

**Cause.** Format 1 records neither the positions of skipped rows nor whether there were any, and the conversion counted
consecutively.

**Fix.** The indexes cannot be recovered, so `file` and `file_row` are null for rows that format 1 copied. Its registered and
generated rows keep them, since they have no gaps. A layout without reader options is from format 1, also where a later manifest
has taken it over.

**Tests.** `test_labels_have_no_file_row_until_the_rows_are_ingested_again`.

**Cost.** Upgraded files without skipped rows lose the two columns too, until they are ingested again with `--replace`.
