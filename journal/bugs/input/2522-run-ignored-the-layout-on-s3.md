# `run` ignored regions and sites below a prefix

- **Found by** an independent test of the clients.
- **Symptom:** Every label had the site `local/local`.
- **Cause:** `has_site_directories` asked the local file system.
- **Fix:** It asks `is_input_directory`.
- **Test:** `test_run_finds_regions_and_sites_below_a_prefix`.
- **Cost:** None.
