# A renamed feature failed at every site

- **Found by** an independent test of the clients.
- **Symptom:** Each site's new column name was refused because of the others' old one.
- **Cause:** Sites commit separately, and columns were compared by name.
- **Fix:** Sites whose features have the same field IDs or physical names in one table may differ in their names.
- **Test:** `test_a_renamed_feature_reaches_every_site_but_another_column_does_not`.
- **Cost:** A job is refused until all of its sites have the new name.
