# Checks before replacing a disk passed vacuously

**Found by** an independent test of the operator's tools. `dataset show --wait-seconds` exited with 0 while another dataset was being refilled, and the next disk's replacement lost it. `partitions --site` of a misspelled name listed nothing, and exited with 0.

**Cause.** `--dataset` defaulted to `default`, and `--site` was only a filter.

**Fix.** Without `--dataset`, `dataset show` covers all datasets, as `partitions` does; its JSON then has `datasets` and the total `missing_copy_count`. A site that neither the catalog nor the configuration has exits with 7.

**Tests.** `test_wait_for_copies_covers_every_dataset_unless_one_is_named`, `test_check_of_a_misspelled_sites_holders_fails`.
