# Audit of the documented limits

The documents of `6a70870` had 32 limits that weakened a promise. Each was checked for lost data, a wrong answer or a leak under the default
settings, on `09c385b` or a few commits later. "Design" means that none was found, so the limit stays. "Run" names a test or a trial on the
programs; a known issue's test failed as expected. "Read" rests on the code, the manual or the journal alone.

| Limit | State | Evidence | Journal |
|---|---|---|---|
| ε is only measured for centers fitted to the coreset | Design | Run: the ascents in `test_targeted_accuracy.py` hold ε. Read: the README says that this is measured. No search is a proof | [0290](../../decisions/testing/0290-benchmarks-of-nights.md), [0710](../coreset/0710-sampling-rate-beside-outliers.md) |
| The margin beside outliers was thin | Fixed | Run: at most 0.85 ε and the job's estimate, in `test_centers_that_abandon_the_outliers_stay_within_the_estimated_error` | [0710](../coreset/0710-sampling-rate-beside-outliers.md) |
| The bound on the failure probability is weak at small k | Design | Read: Chebyshev's bound is now 0.25. Run: eight random jobs erred by at most 0.03 ε on fixed center sets | [0710](../coreset/0710-sampling-rate-beside-outliers.md) |
| Few searches ran at k = 5,000 | Partly measured | Run: 12-step ascents on 10 million × 48 `fields_and_outliers` rows reached −0.49 ε and 0.47 ε, under an estimate of 0.92 ε. Not run at d = 256 or the full row count | [0710](../coreset/0710-sampling-rate-beside-outliers.md) |
| Rows in the projection's null space | Fixed; rows chosen by their hash are a known issue | Run: the null-space cases in `test_targeted_accuracy.py` pass. Chosen rows gave −19%, in `test_chosen_rows.py` | [0715](../coreset/0715-rows-in-the-null-space.md), [1301](../coreset/1301-open-rows-chosen-by-their-hash.md) |
| A warm start stayed above a cold job's cost | Fixed | Run: `test_warm_accuracy.py`; beside duplicates, at most 1.0005 on three seeds | [0680](../centers/0680-warm-start-beside-duplicates.md), [0681](../centers/0681-cold-comparison.md) |
| A small cosine job cost 1.011 | Fixed | Run: 0.87 to 0.98 times scikit-learn on 150 Gaussian rows with k = 50, at d = 8, 40, 256 and 1,024 | [0682](../centers/0682-cosine-search.md) |
| FAISS cost 1.029 on the coreset, and `recluster` was held only to 1 + ε | Not the coreset's fault; `recluster` at large ε is a known issue | Read: FAISS costs 0.991 to 1.004 from equal initial centers. Run: `test_solvers.py`, `test_recluster_accuracy.py`, `test_recluster_merge.py` | [0685](../centers/0685-recluster-from-source-centers.md), [0688](../centers/0688-recluster-poor-merge.md), [0891](0891-leads.md) |
| Valid data can be refused | Design; some refusals are known issues | Run: `test_value_range.py`, `test_center_resolution.py` and `test_weighted_duplicates.py` get a right result or an error | [0716](../coreset/0716-cosine-beside-a-common-offset.md), [0930](../coreset/0930-underfilled-reservoir.md), [1192](../coreset/1192-open-three-levels-of-weight.md) |
| Centers that are converted to float32 can cost double | Design | Run: the user's conversion cost 1.95 times. The npy, Parquet, model, client and estimator outputs, and a start from them, were float64 and lost nothing | [0891](0891-leads.md) |
| A rerun is refused once its rows or sites are gone | Design | Run: after a retirement the error names the site, and the original can be fetched; purges in `test_catalog.py`. Expiry and moved sites were only read |  |
| A rerun after an upgrade gives another coreset | Known issue | Run: on a job of `6a70870`, and `test_rerun_after_an_upgrade_returns_the_identical_coreset` | [1303](../jobs/1303-open-rerun-after-an-upgrade.md) |
| Promoting an asynchronous replica loses done jobs | Design; now detected | Run: `test_asynchronous_replica_is_refused_unless_allowed`, `test_sites_reveal_a_done_job_that_a_promoted_replica_lacks`. Promoting a replica that the coordinator could not see is a restore | [0642](../catalog/0642-undetected-rollbacks.md), [0902](../jobs/0902-unreplicated-commits.md) |
| Some restores went undetected, and a restore returns deleted jobs | Partly fixed; the rest are known issues | Run: `test_restore.py`, whose volume snapshot still passes unnoticed, and `test_deleted_job_with_purged_rows_stays_deleted_after_a_restore` | [0642](../catalog/0642-undetected-rollbacks.md), [1302](../jobs/1302-open-restore-undoes-a-deletion.md) |
| A job without bounds was done although a site lacked a day | Fixed | Run: `test_job_without_bounds_waits_for_a_partition_that_most_sites_have`. With a day at one of three sites, a job had all 310 acknowledged rows | [0644](../catalog/0644-partition-missing-without-bounds.md) |
| Equal rows without IDs at two sites count twice, and unnamed columns match any names | Design | Run: two acknowledged ingests of 50 rows gave 100. Swapped names were refused beside a site without names | [0891](0891-leads.md) |
| A late retry without a key undid a replacement | Fixed; a retry after a drop is a known issue | Run: `test_late_retry_undoes_no_replacement`, `test_retry_of_a_completed_ingest_brings_no_purged_rows_back` | [0604](../catalog/0604-late-retry-without-a-key.md), [0619](../catalog/0619-retries-that-equal-new-commands.md) |
| Unpinned rows are deleted at once, and no pin retains a registered file | Design | Run: a rerun was identical after a drop and a replacement. With the file changed or missing it failed by name, and was identical once the file was back |  |
| A CSV or `.fvecs` file that is cut at a valid end is read | Known issue | Run: three expected failures in `test_ambiguous_files.py`; that for `.fvecs` is new | [0757](../input/0757-truncated-csv.md) |
| A holder that missed several drops could not serve a job between them | Fixed; over 512 bytes of names is a known issue | Run: `test_holder_that_missed_two_drops_serves_a_job_pinned_between_them`, and its variant in `test_restore.py` | [0646](../catalog/0646-holder-that-missed-drops.md), [1060](../catalog/1060-many-pending-drops-at-a-replica.md) |
| A node's well-formed lie is not detected | Design | Run: `MalformedMessageTest`, `test_credentials_of_another_cluster_are_refused`. Read: a lie needs a node's key, whose owner could as well ingest false rows |  |
| A node can return too late, and one dominant region survives few relay losses | Design; the second is a known issue | Read: the first is a refusal. Run: so is the second, in `test_faults.py` | [0810](../faults/0810-repeated-relay-restarts.md) |
| Reported bytes omit traffic outside the job | Notifications fixed; the rest is design | Run: the history `metered_nights`. A report of 718,721 bytes equalled the emulator's count, and the later release took 824 | [0647](../faults/0647-notification-bytes.md) |
| After a fault, the byte count is an upper bound | Design | Run: `test_link_that_is_cut_every_second_is_charged_close_to_what_it_carried`. Read: the report marks such a count |  |
| `assign` sends the centers to every site | Design | Read: exact labels need them, and that job has its own budget. Run: `test_bytes_sent_to_sites_grow_with_dimension_only_by_the_mean`, for clustering |  |
| Without an earlier job, `estimate` can be far off | Design | Run: with nearly all cost in the remote region, it gave 0.16 MB between regions for 0.57 MB. Its budget was exact, and held | [0251](../../decisions/jobs/0251-admission-by-sample-share.md) |
| Sampled rows leave their site and region | Design | Run: a small job returned a row exactly. Read: a coreset consists of rows, and `docs/security.md` lists what travels |  |
| A purge alone does not erase the jobs' samples | Design; their return after a restore is a known issue | Run: the purge listed the job, and after its deletion no file of the cluster had the row's bytes; `test_dependent_jobs.py` | [1081](../jobs/1081-deleted-job-hid-its-dependents.md), [1302](../jobs/1302-open-restore-undoes-a-deletion.md) |
| A release gave up after a day | Fixed | Run: `JobLifecycleTest.DeletionReachesASiteThatReturnsAfterDays`, a unit test | [0648](../faults/0648-release-gave-up.md) |
| Some clients ignore revocations, a replaced token works for 10 minutes, and an old CA has no name constraints | Python fixed; the rest is design | Run: `test_credentials.py`. A replaced token got 200, and 401 after the documented restart. Read: the others need a new CA | [0764](../interfaces/0764-python-ignored-revocations.md) |
| There is no encryption at rest or permission per dataset, and some nodes' keys read any rows | Design | Run: the job store had mode 0600 and the sites' directories 0750. Result arrays gave 401 without a token, and 403 with the read-only one |  |
| A name that resolves to loopback listens on every interface | Design | Read: `localhost` and numeric addresses do not. Run, on loopback only: `AddressTest`; jobs, datasets, nodes and metrics gave 401 without a token |  |
