# Journal

Each entry records one decision: the problem, the options with their measurements, and the failures. Names and figures are
those of the entry's commit; the [manual](../README.md#documentation) describes the present.

## Accuracy and the coreset

| Entry | Subject | Replaced by |
|---|---|---|
| [0004](0004-balanced-selection.md) | Balanced selection does not pay | [0200](0200-error-budget.md) |
| [0005](0005-cell-precision.md) | Rows and bits per cell | [0200](0200-error-budget.md) |
| [0008](0008-many-rows-per-center.md) | ε at many rows per center | [0200](0200-error-budget.md) |
| [0090](0090-structure-inside-clusters.md) | Data that misleads per-cell sample sizes and quantizers | [0200](0200-error-budget.md) |
| [0101](0101-first-attack-at-large-k.md) | The first attack at k = 5,000 | [0200](0200-error-budget.md) |
| [0104](0104-held-out-data.md) | Data and center sets that nothing was tuned on | [0200](0200-error-budget.md), in part |
| [0125](0125-first-order-quantization-errors.md) | Errors in the first order of the quantizer's noise | [0200](0200-error-budget.md) |
| [0145](0145-constructed-center-sets.md) | Center sets constructed from each step of the pipeline | [0200](0200-error-budget.md) |
| [0200](0200-error-budget.md) | One error budget instead of detectors | [0310](0310-independent-accuracy-search.md), in part |
| [0310](0310-independent-accuracy-search.md) | An independent search against the error budget | |
| [0201](0201-row-cache.md) | The row cache | |

## Seeding and sampling

| Entry | Subject | Replaced by |
|---|---|---|
| [0003](0003-seeding.md) | Seeding | [0221](0221-stable-seeds.md), in part |
| [0030](0030-sketch-precision.md) | Sketch precision and size | [0220](0220-sample-index.md), in part |
| [0031](0031-exact-cell-assignment.md) | Exact cell assignment with integer filters | [0110](0110-pivot-lists.md), [0220](0220-sample-index.md), in part |
| [0032](0032-sketch-scan-on-avx2.md) | The sketch scan on AVX2 | [0110](0110-pivot-lists.md), in part |
| [0110](0110-pivot-lists.md) | Comparing a row only with the seeds near its pivot | |
| [0124](0124-value-range.md) | Values at the limits of float32 | |
| [0220](0220-sample-index.md) | Sampling from an index | |
| [0221](0221-stable-seeds.md) | Seeds that survive a night | |
| [0320](0320-site-and-relay-speed.md) | Page faults and cache misses at sites and relays | |

## Encodings

| Entry | Subject | Replaced by |
|---|---|---|
| [0020](0020-residual-coding.md) | Residual coding: trellis quantization, rANS and a reflector basis | [0210](0210-row-codec.md) |
| [0021](0021-modulo-and-difference-coding.md) | Modulo and difference coding | |
| [0210](0210-row-codec.md) | The row quantizer and its entropy coder | |

## Centers

| Entry | Subject | Replaced by |
|---|---|---|
| [0010](0010-nearest-center-search.md) | Nearest-center search | [0230](0230-one-center-index.md), in part |
| [0011](0011-weighted-solver.md) | Weighted solver | [0231](0231-refinement-to-convergence.md), in part |
| [0012](0012-avx2-products-and-pivots.md) | Nearest-center search on AVX2, and from pivots | [0230](0230-one-center-index.md), in part |
| [0013](0013-solver-local-optima.md) | The solver's local optima | [0231](0231-refinement-to-convergence.md), in part |
| [0076](0076-warm-start.md) | Warm start | [0232](0232-stable-segments.md) |
| [0077](0077-exact-search-for-assign.md) | Exact search for assign | [0230](0230-one-center-index.md) |
| [0078](0078-restarts-for-small-k.md) | Restarts for a small k | [0231](0231-refinement-to-convergence.md), in part |
| [0106](0106-far-centers-and-solver-stages.md) | Far centers, and a solver in two stages | [0230](0230-one-center-index.md), [0231](0231-refinement-to-convergence.md), in part |
| [0130](0130-float64-centers.md) | Centers between float32 values | [0230](0230-one-center-index.md) |
| [0131](0131-boundary-moves.md) | Tied values on a cluster boundary | |
| [0135](0135-growth-and-annealing.md) | Growth and annealing in the solver | [0231](0231-refinement-to-convergence.md), in part |
| [0147](0147-solver-against-e-means.md) | The solver against e-means, and annealing on large problems | [0340](0340-convergence-checks.md), in part |
| [0230](0230-one-center-index.md) | One center index that prunes | [0350](0350-center-search-roofline.md), in part |
| [0231](0231-refinement-to-convergence.md) | Refinement to convergence, and the solver's schedules | [0340](0340-convergence-checks.md), in part |
| [0232](0232-stable-segments.md) | Stable segments | [0340](0340-convergence-checks.md), in part |
| [0340](0340-convergence-checks.md) | When centers have converged | |
| [0350](0350-center-search-roofline.md) | The center search against its roofline | |

## Sites and input files

| Entry | Subject | Replaced by |
|---|---|---|
| [0033](0033-damage-during-jobs-and-collection.md) | Lost manifests, and sketch files that change during a job | [0240](0240-partition-store.md), in part |
| [0041](0041-float32-precision-check.md) | Refusing input that float32 cannot resolve | A [check in each job](../docs/architecture.md#numerics) |
| [0042](0042-arrow-readers.md) | Parquet and CSV through Arrow | [0280](0280-csv-quoting.md), [0281](0281-one-table-decoder.md), in part |
| [0045](0045-segment-store.md) | Segment store layout | [0240](0240-partition-store.md) |
| [0119](0119-users-files-and-mistakes.md) | Users' files and mistakes | |
| [0240](0240-partition-store.md) | One manifest, partitions named by their contents | |
| [0241](0241-parquet-in-place.md) | Ingest in one pass, and Parquet in place | |
| [0242](0242-purges-at-replicas.md) | How a purge reaches a replica | |
| [0280](0280-csv-quoting.md) | A strict CSV tokenizer | |
| [0281](0281-one-table-decoder.md) | One decoder for Parquet, Arrow streams and data frames | |

## Jobs and the job store

| Entry | Subject | Replaced by |
|---|---|---|
| [0002](0002-job-log-and-replay.md) | Recovery by log and replay | |
| [0055](0055-job-store.md) | Job store: one body of logic over two databases | [0260](0260-blobs-in-the-job-store.md), [0261](0261-postgresql-failures.md), in part |
| [0056](0056-job-life-cycle.md) | Job life cycle | [0250](0250-one-catalog-snapshot.md), in part |
| [0075](0075-derived-jobs.md) | Assign, recluster and transforms as jobs | [0220](0220-sample-index.md), in part |
| [0117](0117-deleting-jobs.md) | Deleting jobs | [0260](0260-blobs-in-the-job-store.md), in part |
| [0250](0250-one-catalog-snapshot.md) | A job takes its versions from one snapshot of the catalog | |
| [0251](0251-admission-by-sample-share.md) | Admission and estimates follow a region's share of the sample | |
| [0260](0260-blobs-in-the-job-store.md) | Blobs in the job store | |
| [0261](0261-postgresql-failures.md) | Failures of PostgreSQL | |

## Links and faults

| Entry | Subject | Replaced by |
|---|---|---|
| [0006](0006-overlap.md) | Keeping the thin links full | [0270](0270-ranged-transfers.md), in part |
| [0050](0050-transport.md) | Transport: blocking calls over a metered socket | |
| [0066](0066-retry-accounting.md) | Retries that stay within the budget | [0270](0270-ranged-transfers.md) |
| [0107](0107-round-trips-and-the-tail.md) | Round trips, and the work after the last part | [0200](0200-error-budget.md), [0221](0221-stable-seeds.md), in part |
| [0122](0122-cheaper-faults.md) | Charging lost payloads what was sent | [0270](0270-ranged-transfers.md) |
| [0123](0123-worst-moments.md) | The worst moment to kill a node | |
| [0140](0140-relay-memory.md) | A relay under 4 GiB with 55% of the rows | [0230](0230-one-center-index.md), in part |
| [0141](0141-idle-links.md) | Where the thin links idle | [0200](0200-error-budget.md), [0270](0270-ranged-transfers.md), in part |
| [0202](0202-thirty-billion-rows.md) | Thirty billion rows, pacing, and the last checks | |
| [0270](0270-ranged-transfers.md) | Ranged transfers and what a fault is charged | |
| [0271](0271-failover-and-hedging.md) | Telling a stalled node from a slow one | |

## Interfaces and operations

| Entry | Subject | Replaced by |
|---|---|---|
| [0007](0007-exit-handlers.md) | A double free at exit | |
| [0080](0080-package.md) | Packaging | |
| [0081](0081-python-package.md) | Python package | [0282](0282-in-process-fit.md), in part |
| [0082](0082-fetch.md) | Fetching a large coreset | |
| [0083](0083-status-page.md) | Status page | |
| [0111](0111-predict-assign-and-ingest.md) | predict, assign at small k, and ingest | [0230](0230-one-center-index.md), [0282](0282-in-process-fit.md), in part |
| [0262](0262-credentials-and-health.md) | Credentials and node health | |
| [0263](0263-progress-estimate.md) | The progress estimate | |
| [0282](0282-in-process-fit.md) | Fitting and predicting in the Python process | |

## The catalog log, origins, segment IDs and input rules

These replace the entries on restores, acceptances, orders, rounding offsets, ID matching and input detectors, also the open ones under Bugs.

| Entry | Subject |
|---|---|
| [1590](1590-one-commit-point.md) | One commit point for the catalog |
| [1600](1600-origins-before-rounding.md) | Rows are rounded to float32 only after an origin is subtracted |
| [1610](1610-input-rules-on-structure-and-names.md) | Input is judged by structure and names |
| [1611](1611-spent-streams-and-stale-directories.md) | Consumed streams and stale directories |
| [1620](1620-segment-ids-by-overlap.md) | Segment IDs follow the overlap of labels |
| [1630](1630-postgresql-roles-publications-and-dumps.md) | PostgreSQL roles, publications, encodings and dumps |
| [1631](1631-commands-that-are-killed-or-blocked.md) | Commands that are killed, blocked or started too early |
| [1640](1640-a-quorum-log-that-survives-a-rollback.md) | A quorum log that survives one rollback |
| [1650](1650-immutable-objects-on-a-holder.md) | A holder keeps immutable objects, and decides nothing |
| [1660](1660-jobs-on-the-catalog-log.md) | Jobs on the catalog's log |
| [1661](1661-partition-bounds-by-value.md) | Partition bounds compare by value |
| [1670](1670-importing-earlier-catalogs.md) | Earlier catalogs are imported once, and their rows stay in place |
| [1685](1685-a-black-box-oracle-for-the-catalog.md) | A black-box oracle for the catalog |

## Inherited nights, labels and fleet commands

With later fixes of the catalog, segment IDs and partition bounds.

| Entry | Decision |
|---|---|
| [1700](1700-copies-that-differ-only-before-rounding.md) | Copies that differ only before rounding |
| [1701](1701-commits-per-ingest.md) | Commits per ingest |
| [1720](1720-slices-and-inherited-plans.md) | Slices, pilot anchors and inherited plans |
| [1721](1721-first-night-transfer.md) | The first night's transfer |
| [1740](1740-encoded-reservoir.md) | The encoded reservoir |
| [1741](1741-exact-incremental-labels.md) | Exact incremental labels |
| [1742](1742-profile-of-an-ordinary-night.md) | Profile of an ordinary night |
| [1760](1760-parts-per-slice.md) | Parts per slice, shared between jobs |
| [1780](1780-jobs-share-blobs.md) | Jobs share blobs |
| [1781](1781-lineage-and-retention.md) | Which jobs inherit, and what relays keep |
| [1800](1800-challenger.md) | A warm job solves from scratch only after its rows have changed |
| [1820](1820-cheaper-cold-solver.md) | A cheaper cold solver |
| [1840](1840-rows-that-remain-keep-their-id.md) | Rows that remain at a center keep its ID |
| [1841](1841-points-and-dates-in-partition-names.md) | Points and compact dates in partition names |
| [1860](1860-charging-a-lost-relay-session.md) | A restarted relay was charged for bytes that it never sent |
| [1880](1880-operations-and-series.md) | One host runs the night: operations and series |
| [1900](1900-assign-reuses-earlier-labels.md) | assign reuses earlier labels |

## Tests and benchmarks

| Entry | Subject | Replaced by |
|---|---|---|
| [0001](0001-baseline.md) | Baseline | |
| [0009](0009-headline-measurements.md) | Measuring the headline figures | |
| [0040](0040-synthetic-rows-from-counters.md) | Synthetic rows from counters | |
| [0051](0051-link-emulator.md) | Link emulator: a virtual transmit clock per direction | |
| [0052](0052-local-cluster.md) | Local cluster: reserved ports and one supervising thread | |
| [0060](0060-adversary.md) | The oracle and the adversary | |
| [0061](0061-peers.md) | Tuning the FAISS peers | |
| [0065](0065-simulation.md) | A deterministic simulation of the production services | |
| [0067](0067-sanitizers.md) | Sanitizers with prebuilt libraries | |
| [0070](0070-history-checker.md) | A black-box history checker | |
| [0085](0085-full-size-run.md) | Running 30 billion rows on separate machines | [0220](0220-sample-index.md), in part |
| [0100](0100-exact-passes-for-the-checks.md) | Exact passes for the accuracy checks | |
| [0103](0103-adversary-annealing.md) | A noisy ascent that moves idle centers | |
| [0114](0114-checker-coverage.md) | Extending the history checker to the remaining promises | |
| [0121](0121-simulation-gaps.md) | The session exemption, and the accuracy check's fallbacks | [0200](0200-error-budget.md), in part |
| [0264](0264-the-encodings-rule.md) | The history checker's `encodings` rule | |
| [0290](0290-benchmarks-of-nights.md) | Workloads, targeted data and the peer for sequences of nights | |

## Reviews and audits

| Entry | Subject | Replaced by |
|---|---|---|
| [0095](0095-promise-audit.md) | A second audit of the promises | |
| [0096](0096-library-contracts.md) | Stored fixtures, and the code against its libraries' contracts | |
| [0097](0097-structure-review.md) | Structure review | |
| [0115](0115-review-of-test-changes.md) | Review of changes to existing tests | |
| [0116](0116-final-checks.md) | The checker's last runs, concurrent jobs and a slow site | |
| [0118](0118-library-contracts-again.md) | The code against its libraries' contracts, a second time | |
| [0120](0120-outside-the-checkout.md) | Structure, and runs outside the checkout | |
| [0146](0146-review-of-version-3.md) | Review of algorithm version 3 | |
| [0148](0148-audit-of-version-3.md) | The audit of version 3 | [0264](0264-the-encodings-rule.md), in part |
| [0300](0300-audit-of-partitions-and-replicas.md) | The audit of partitions, purges, replicas and the row cache | |
| [0330](0330-upgrade-check.md) | The upgrade from 0.1.0, and each feature's time | |
| [0360](0360-sanitizers-and-fuzzers.md) | Sanitizers and fuzzers after the redesign | |
| [0370](0370-one-host-measurements.md) | Measurements on one host | |

## Bugs

One entry per bug: who found it, its cause, the fix and its test.

| Entry | Subject |
|---|---|
| [0600](0600-order-of-commands.md) | The order of commands across a site's holders |
| [0601](0601-append-replaced-an-append.md) | An append at a second holder replaced another |
| [0602](0602-keyed-retry-dropped-a-partition.md) | A repeated `--replace --key` dropped another holder's partition |
| [0603](0603-stale-duplicate.md) | An ingest was ignored as the duplicate of a stale partition |
| [0604](0604-late-retry-without-a-key.md) | A late retry without a key undid a replacement |
| [0605](0605-restore-with-a-replica.md) | A restore of the job store deleted a replicated site's newer partitions |
| [0606](0606-restored-purge.md) | A restored purge erased rows that were ingested again |
| [0607](0607-second-restore-of-a-site.md) | A site's second restore refused a rerun |
| [0608](0608-interrupted-command-recorded-late.md) | A killed command took effect over a later one |
| [0609](0609-interrupted-ingest-blocked-others.md) | An interrupted ingest after an accepted loss blocked all others |
| [0610](0610-acceptance-and-other-holders.md) | `site-accept` misjudged a site's other holders |
| [0611](0611-acceptance-with-an-unmounted-volume.md) | `site-accept` dropped a partition whose registered file was only away |
| [0612](0612-retirement-purge.md) | `site-retire --purge` left rows |
| [0613](0613-purge-after-a-move.md) | A purge never reached a replica after its site had moved |
| [0614](0614-purge-of-a-lost-partition.md) | A purge did not know a lost partition |
| [0615](0615-older-store-collected-pins.md) | An ingest against an older job store deleted pinned rows |
| [0616](0616-late-commit-of-a-first-record.md) | A site's first ingest failed after a stalled commit |
| [0617](0617-fifo-as-a-registered-file.md) | A FIFO in place of a registered file blocked the site |
| [0618](0618-damaged-catalog-entry.md) | One damaged catalog entry stopped its whole dataset |
| [0619](0619-retries-that-equal-new-commands.md) | Open: two retries that equal a new command |
| [0620](0620-drop-of-format-2-replayed-too-late.md) | A restore replayed an old drop after a later ingest |
| [0621](0621-converted-catalog-without-orders.md) | After an upgrade, any older contents replaced a partition |
| [0622](0622-purge-on-no-disk.md) | A restore undid a purge that had changed no partition |
| [0623](0623-key-known-to-one-holder.md) | A late copy with the original key brought back purged rows |
| [0624](0624-keyed-append-after-a-copy.md) | A keyed append doubled the rows that the holder had copied without the key |
| [0625](0625-replica-refused-after-a-schema-change.md) | A replica kept purged rows after the columns had changed |
| [0626](0626-purge-of-a-dropped-append.md) | A purge did not know a dropped append |
| [0627](0627-job-waits-for-an-accepted-loss.md) | Jobs waited for a partition whose loss was accepted |
| [0628](0628-purge-misses-an-interrupted-ingest.md) | A purge left the rows of an ingest that was killed at another holder |
| [0629](0629-unknown-replica-restores-column-names.md) | A replica brought back corrected column names after an upgrade or a restore |
| [0630](0630-acceptance-refused-after-a-schema-change.md) | Open: after a change of the schema, the sequence of the acceptances matters |
| [0640](0640-restored-retirement.md) | A restored retirement deleted the rows of a site that had returned |
| [0641](0641-holders-that-a-job-did-not-ask.md) | A job after a restore omitted the rows of holders that it did not ask |
| [0642](0642-undetected-rollbacks.md) | Rollbacks of the job store went undetected |
| [0643](0643-repeated-restores.md) | A second restore, and an empty store, went undetected |
| [0644](0644-partition-missing-without-bounds.md) | A job without bounds was done although a site lacked a day |
| [0645](0645-second-pin.md) | A repeated pin step left a second pin |
| [0646](0646-holder-that-missed-drops.md) | A holder that missed two drops could not serve a job pinned between them |
| [0647](0647-notification-bytes.md) | Bytes that carried drops to replicas were reported nowhere |
| [0648](0648-release-gave-up.md) | A deleted job's pins and labels stayed at a site that was down for over a day |
| [0660](0660-idle-synchronous-failover.md) | The promotion of a synchronous replica was reported as a restore |
| [0661](0661-backup-of-a-discarded-disk.md) | A site's backup was reported as a restore of the job store |
| [0662](0662-open-rollback-evidence.md) | An unfinished pin step erased the evidence of a rollback |
| [0663](0663-late-replica-after-a-drop.md) | A late replica could not serve a job after a drop |
| [0664](0664-open-late-replica-with-later-partitions.md) | A late replica that already had a later partition could not serve a job |
| [0680](0680-warm-start-beside-duplicates.md) | A warm start ignored new clusters beside duplicate rows |
| [0681](0681-cold-comparison.md) | Warm centers stayed in optima far above a cold job's |
| [0682](0682-cosine-search.md) | Cosine jobs searched on the wrong cost |
| [0683](0683-groups-shared-by-two-clusters.md) | Many centers missed the cost floor on tight groups |
| [0684](0684-sample-weights-per-anchor.md) | The solver's sample ranked tight groups by noisy weights |
| [0685](0685-recluster-from-source-centers.md) | `recluster` missed the cost floor |
| [0686](0686-measured-overfit.md) | A warm job stayed 1.5% above a cold one in few dimensions |
| [0687](0687-recluster-warm-overfit.md) | `recluster` kept a warm start that only overfit the coreset |
| [0688](0688-recluster-poor-merge.md) | `recluster` kept a poor merge of the source's centers |
| [0710](0710-sampling-rate-beside-outliers.md) | The coreset broke ε beside outliers |
| [0711](0711-calibration-before-rounding.md) | Rounding to float32 undid calibration |
| [0712](0712-unbounded-stored-tables.md) | Stored values indexed tables without a bound |
| [0713](0713-anchors-worse-than-their-cells.md) | Jobs on rare flags were refused with "cannot hold epsilon" |
| [0714](0714-warm-anchors.md) | Warm starts ran out of reservoir rows |
| [0715](0715-rows-in-the-null-space.md) | Rows in the projection's null space gave a wrong coreset |
| [0716](0716-cosine-beside-a-common-offset.md) | Cosine jobs beside a large common offset are refused |
| [0717](0717-one-job-that-did-not-end.md) | One job on near-duplicate rows did not end |
| [0718](0718-calibrated-weights-of-a-whole-sample.md) | Reading a whole stored coreset lost its calibrated weights |
| [0740](0740-rounded-in-process-coreset.md) | The coreset of a fit in the process was rounded |
| [0741](0741-columns-of-initial-centers.md) | Initial centers with other columns were taken by position |
| [0742](0742-masked-weights.md) | Masked weights and centers counted |
| [0743](0743-stale-predictor.md) | `predict` ignored changed centers |
| [0744](0744-failed-fit-and-point-count.md) | A failed fit kept its model, and its report counted zero vectors |
| [0745](0745-header-zero.md) | `header=0` meant no header |
| [0746](0746-fetch-removed-its-labels.md) | `fetch` of an assign job removed that job's labels |
| [0747](0747-arrays-without-a-report.md) | `fetch` left another job's arrays beside its report |
| [0748](0748-assign-compared-in-float32.md) | `assign` compared distances in float32 |
| [0749](0749-labels-only-at-the-serving-holder.md) | Labels existed only at the holder that served `assign` |
| [0750](0750-partly-committed-directory.md) | A partly committed directory was read as complete |
| [0751](0751-label-block-bounds.md) | A label block could have more row indexes than rows |
| [0752](0752-integers-of-synthetic-descriptions.md) | Integers of a synthetic description were truncated |
| [0753](0753-keys-under-a-neutral-name.md) | Keys under a neutral name are clustered (open) |
| [0754](0754-total-line-without-a-label.md) | A total line without a label was a row |
| [0755](0755-thousands-point.md) | A thousands point was read as a decimal point |
| [0756](0756-multiline-field.md) | A valid quoted field of several lines could not be read |
| [0757](0757-truncated-csv.md) | A truncated CSV file is ingested (open) |
| [0758](0758-pandas-index-levels.md) | The second level of a pandas index was a feature |
| [0759](0759-single-column-with-a-decimal-comma.md) | One column with a decimal comma became two |
| [0760](0760-concatenated-files.md) | Of two joined Parquet or Arrow files, one was read |
| [0761](0761-data-file-named-like-a-document.md) | A data file with a name like a document's was skipped |
| [0762](0762-order-of-sites-in-labels.md) | `run` and `predict` ordered the sites differently |
| [0763](0763-predict-ignored-feature-names.md) | `predict` ignored the model's feature names |
| [0764](0764-python-ignored-revocations.md) | Python accepted a revoked coordinator |
| [0765](0765-changed-row-share-and-new-scales.md) | `changed_row_share` ignored new means and scales |
| [0766](0766-another-vector-column.md) | Centers were applied to another vector column |
| [0767](0767-value-range-of-assign.md) | `assign` on later rows overflowed, and ignored their rounding |
| [0768](0768-outputs-of-profile.md) | `profile` overwrote one of its outputs with the other |
| [0769](0769-export-overwrote-a-registered-file.md) | `export-labels` overwrote a registered file |
| [0770](0770-changed-row-share-of-stored-jobs.md) | A stored job of release 0.1.0 reported that no row had changed |
| [0771](0771-column-order-without-a-header.md) | One file's column order was applied to every CSV file without a header |
| [0772](0772-assign-refused-an-exact-fit.md) | `assign` refused a standardized job that fits its rows exactly |
| [0773](0773-uniform-integers-were-refused.md) | Uniformly distributed integer features were refused |
| [0774](0774-three-decimal-places-were-refused.md) | Numbers with three decimal places were refused |
| [0775](0775-short-last-number-was-refused.md) | A complete CSV file with a short last number was refused |
| [0776](0776-unnamed-index-level.md) | An unnamed index level after a named one was a feature |
| [0777](0777-sums-among-other-statistics.md) | A row of sums was read if it was not the last line of a CSV file |
| [0778](0778-readme-blocked-a-directory.md) | `README.markdown` and `README.en.txt` blocked a directory |
| [0779](0779-export-overwrote-another-sites-file.md) | `export-labels` overwrote another site's registered file |
| [0800](0800-leaked-sockets-in-tests.md) | A test failed on another test's sockets |
| [0801](0801-hanging-test.md) | A test hung for over an hour |
| [0802](0802-connection-limit.md) | One host could take all of a node's connections |
| [0803](0803-signals-during-blocked-work.md) | Signals did not stop a blocked process |
| [0804](0804-idle-connections-after-rotation.md) | A live node was reported as down after a rotation |
| [0805](0805-open-calls-at-a-replaced-relay.md) | A job was refused although one relay was healthy |
| [0806](0806-window-collapse.md) | Random packet loss collapsed a long transfer |
| [0807](0807-local-region-after-a-takeover.md) | Bytes between regions were under-reported after a takeover |
| [0808](0808-isolated-leader.md) | An isolated leader kept its lease |
| [0809](0809-relay-outage-across-leaders.md) | A dead relay's timeout restarted with each leader |
| [0810](0810-repeated-relay-restarts.md) | Repeated restarts of one relay refuse a job (open) |
| [0811](0811-stalled-site.md) | A site whose read blocks delays a refusal |
| [0812](0812-denied-hedge.md) | A paused holder blocked a job although its replica was healthy |
| [0813](0813-unreadable-commit-file.md) | A coordinator without free descriptors reported a restore |
| [0820](0820-assign-key-ignored-newest.md) | `assign --newest` with a used key returned the earlier job |
| [0821](0821-late-commit-duplicated-a-job.md) | One idempotency key gave two jobs after a late commit |
| [0822](0822-purge-omitted-a-damaged-job.md) | A purge did not list a job whose record was damaged |
| [0823](0823-running-job-after-a-fleet-change.md) | A running job did not resume after a relay was replaced or a site moved |
| [0824](0824-start-during-pg-dump.md) | A coordinator that started during `pg_dump` was not ready until the dump ended |
| [0825](0825-row-cache-behind-256-jobs.md) | The row cache missed a job that 256 others had followed |
| [0826](0826-range-with-a-dropped-partition.md) | A job was done without a partition of its range that had been dropped |
| [0827](0827-deleted-job-outlived-its-dependent.md) | A deleted job's coreset and pins stayed after its only dependent was cancelled |
| [0828](0828-late-replica-was-never-used.md) | A job never used a replica that ingested its rows after the selection |
| [0829](0829-nightly-recipe-on-first-and-repeated-nights.md) | The nightly recipe failed on its first nights, and the example on a repeated one |
| [0830](0830-retry-after-the-sites-changed.md) | A repeated request did not return its job after the sites had changed |
| [0831](0831-report-omitted-a-partition.md) | A damaged job store made a report omit a partition |
| [0850](0850-nested-partition-directories.md) | A subdirectory replaced the partition of its parent |
| [0851](0851-corrected-column-names.md) | An ingest that corrected column names was acknowledged and ignored |
| [0852](0852-repair-of-damaged-rows.md) | The documented remedies did not always repair a damaged row |
| [0853](0853-file-rows-of-upgraded-data.md) | Labels of upgraded rows had a wrong file_row |
| [0854](0854-rounding-of-upgraded-data.md) | The rounding check skipped upgraded rows |
| [0855](0855-purge-revoked-upgraded-versions.md) | Any purge revoked every version from before the upgrade |
| [0856](0856-purge-missed-reused-version.md) | A purge did not list a job whose version number was reused |
| [0857](0857-reservation-after-retirement.md) | A killed ingest's reservation outlived its site |
| [0858](0858-acceptance-against-outdated-sites.md) | A restore could not be completed after the columns had changed |
| [0859](0859-drop-on-a-full-disk.md) | A drop failed on a full disk |
| [0860](0860-precision-loss-on-a-repeated-append.md) | A repeated append ignored --allow-precision-loss |
| [0880](0880-chance-sums-were-refused.md) | Ordinary tables were refused as holding sums |
| [0881](0881-rerun-preferred-a-missing-file.md) | A rerun preferred a missing registered file to its copy |
| [0882](0882-fill-values-in-upgraded-rows.md) | Fill values in upgraded rows block jobs |
| [0890](0890-cost-of-the-fixes.md) | 0890: What the bug fixes cost |
| [0891](0891-leads.md) | Suspected bugs that were not shown |
| [0900](0900-holders-that-a-backup-lacks.md) | After a restore, jobs omitted the rows of a returned site or of a new replica |
| [0901](0901-acceptance-during-pin-step.md) | A job omitted rows that were accepted during its pin step |
| [0902](0902-unreplicated-commits.md) | The leader reported commits that the synchronous replica lacked |
| [0903](0903-purge-during-dump.md) | A purge exited with 5 while `pg_dump` ran |
| [0904](0904-cancelled-replication-wait.md) | A commit whose wait for the replica was cancelled counted as durable |
| [0905](0905-undone-cancellation.md) | A cancellation that a failover undid left the job failed |
| [0906](0906-replica-of-a-removed-site.md) | After a restore, jobs omitted a site that only a replica served |
| [0907](0907-open-replicas-at-excluded-nodes.md) | After a restore, a job omitted a newer replica at the node of an excluded or retired site |
| [0908](0908-open-new-dataset-after-restore.md) | After a restore, the first job of a new dataset needed every node |
| [0909](0909-node-required-for-retired-replica.md) | After a restore, a dead node blocked jobs although a replica had its rows |
| [0910](0910-damaged-catalog-keys.md) | A damaged key column hid a site's rows, or a purged job |
| [0911](0911-column-names-at-other-holders.md) | A copy erased a site's column names, and a new disk's names were ignored |
| [0912](0912-append-repeated-under-another-name.md) | A killed append that was repeated at another holder counted twice |
| [0913](0913-acceptance-of-a-reused-name.md) | An acceptance stayed refused after a restore and a disk's rollback |
| [0914](0914-replica-of-a-removed-node.md) | No command could name a site whose own node was removed |
| [0915](0915-retirement-lost-by-a-restore.md) | A restore lost a retirement's purge |
| [0916](0916-damaged-copy-preferred.md) | A rerun read a damaged copy of a partition beside an intact one |
| [0917](0917-clock-stepped-back.md) | After the coordinator's clock stepped back, a killed ingest undid a purge |
| [0930](0930-underfilled-reservoir.md) | Jobs with extreme weights were refused with "cannot hold epsilon" |
| [0940](0940-rounded-constant-column.md) | A rounded constant column shifted the results |
| [0941](0941-standardized-float64-noise.md) | A fit in the process standardized float64 noise |
| [0942](0942-refused-exact-in-process-fit.md) | A fit in the process refused at most k distinct rows |
| [0943](0943-integers-merged-by-float64.md) | A fit in memory merged large integers |
| [0944](0944-nat-clustered-as-a-number.md) | NaT was clustered as a number |
| [0945](0945-rounding-offsets-changed-results.md) | Rounding offsets broke warm starts and reruns |
| [0946](0946-upgraded-constant-column.md) | The rounding check skipped constant columns of release 0.1.0 |
| [0947](0947-values-merged-across-files.md) | Values that float32 merged across files passed as an exact fit |
| [0948](0948-later-rounding-errors-refuse-a-rerun.md) | A replacement's rounding errors refused an earlier job's rerun |
| [0949](0949-exact-fit-with-a-rounded-constant.md) | An exact fit with a rounded constant column had shifted centers |
| [0950](0950-assign-without-a-day.md) | `assign --site --newest` was done without a day of the window |
| [0951](0951-expire-dropped-appends.md) | The nightly example dropped unnamed appends |
| [0952](0952-early-initial-centers.md) | Initial centers were not checked against rows that arrived later |
| [0953](0953-purge-after-a-lost-manifest.md) | A purge left labels after a lost manifest |
| [0954](0954-purge-of-a-replica-without-a-token.md) | A purge never reached a replica that was ingested with the API token |
| [0955](0955-schema-of-empty-exports.md) | A site without rows exported another schema |
| [0956](0956-empty-arguments.md) | Empty arguments selected the defaults |
| [0957](0957-interrupted-cost-curve.md) | An interrupted cost curve left a job behind |
| [0970](0970-sum-in-one-column.md) | A row of sums was read if only one column showed it |
| [0971](0971-years-above-counts.md) | A header of years above counts was read as a row |
| [0972](0972-nulls-of-a-single-column.md) | Missing values of a one-column CSV file vanished |
| [0973](0973-sanitizer-reports-in-tests.md) | Two C++ tests had undefined behavior |
| [0975](0975-return-of-a-retired-site.md) | A retired site returned with only the rows of the holder that was accepted first |
| [0976](0976-acceptance-at-a-rebuilt-entry.md) | A restore lost rows at a site whose catalog entry was once damaged |
| [0977](0977-repair-of-a-site-without-partitions.md) | The repair of a site without partitions returned purged rows |
| [0978](0978-purge-after-a-conversion.md) | A purge missed the same rows in replaced appends |
| [0979](0979-retirement-after-an-undone-drop.md) | A retired site returned without a partition whose drop had been undone |
| [0980](0980-unchecked-rows-of-a-returned-site.md) | `site-accept` returned a stopped replica's rows unchecked, and printed 0 rows |
| [0981](0981-retirement-purge-and-an-interrupted-ingest.md) | The rows of a killed ingest survived `site-retire --purge` |
| [0982](0982-lost-rows-ingested-after-a-repair.md) | A restore at a repaired entry dropped lost rows that were ingested again |
| [0983](0983-purge-of-an-unnamed-partition.md) | The purge of an unnamed partition missed replaced appends with the same file |
| [0984](0984-purge-of-a-partition-that-the-backup-lacks.md) | After a restore, the purge of a converted partition missed its replaced append |
| [0985](0985-commit-file-read-error.md) | A read error on `FILE.commits` counted as a restore |
| [0986](0986-purge-during-dump-after-restore.md) | After `pg_restore`, a purge exited with 5 while `pg_dump` ran |
| [0987](0987-replica-of-a-removed-site.md) | After a restore, the replica of a removed site blocked jobs |
| [0990](0990-purge-misses-a-replica-that-the-backup-lacks.md) | A purge missed an interrupted first ingest that a restored backup lacks |
| [0991](0991-purge-of-appends-from-job-store-2.md) | A purge missed some replaced appends without IDs from job store version 2 |
| [0992](0992-purge-completed-an-unrelated-ingest.md) | The purge of another partition completed a replica's interrupted first ingest |
| [0993](0993-interrupted-replacement-at-a-rebuilt-entry.md) | The repair of a site's entry applied half of an interrupted replacement |
| [0994](0994-schema-of-a-site-retired-before-the-upgrade.md) | A site that was retired under job store version 2 returned without a schema |
| [0995](0995-replaced-append-at-a-rebuilt-entry.md) | At a damaged entry, `site-accept` was refused at a holder with a replaced append |
| [0996](0996-purge-misses-an-interrupted-append.md) | A purge missed an interrupted append of the same file |
| [1000](1000-refused-constant-column.md) | A job was refused for a constant date |
| [1001](1001-holders-with-other-rounding-errors.md) | Holders of one digest had different constants |
| [1002](1002-integers-in-mixed-lists.md) | Large integers in lists and object arrays were merged |
| [1020](1020-purge-behind-an-unrecordable-command.md) | An interrupted command kept purges from a replica without write permission |
| [1021](1021-repeated-append-counted-twice-after-a-restore.md) | After a restore, an interrupted append and its repetition counted twice |
| [1040](1040-restore-undid-a-retirement.md) | Open: a restore undoes a later retirement that no holder has followed |
| [1041](1041-release-waited-for-a-dump.md) | A cancelled job was not released while `pg_dump` ran |
| [1042](1042-open-leader-change-before-the-confirmation.md) | Open: a new leader forgets a `site-retire` that preceded `confirm-restore` |
| [1043](1043-releases-starved-behind-a-silent-node.md) | Repeated releases kept those of later jobs from starting |
| [1060](1060-many-pending-drops-at-a-replica.md) | A replica with over 512 bytes of names to drop could not serve a job |
| [1061](1061-copy-that-overlaps-an-ingest.md) | A holder's copy undid an ingest that it overlapped |
| [1062](1062-missing-file-beside-a-late-replica.md) | A job failed on a missing file although a late replica had its rows |
| [1063](1063-acceptance-revoked-retained-rows.md) | An accepted loss revoked jobs whose rows a replica retained |
| [1064](1064-replacement-spared-a-concurrent-copy.md) | A replacement spared a partition that a replica copied meanwhile |
| [1065](1065-assign-without-an-expired-day.md) | `assign --site --newest` was done without a day that the other sites had dropped |
| [1080](1080-late-copy-of-a-keyed-directory.md) | A lagging replica's keyed directory ingest undid a replacement |
| [1081](1081-deleted-job-hid-its-dependents.md) | A purged row stayed in a job that neither the purge nor a deletion named |
| [1082](1082-paused-node-delayed-purges.md) | One paused node delayed purges at healthy holders |
| [1083](1083-open-key-reused-for-other-rows.md) | A used key was accepted for other rows at another holder |
| [1100](1100-file-search-during-a-checkpoint.md) | A test of erasure missed bytes during a checkpoint |
| [1101](1101-warm-start-after-a-retirement.md) | A retirement sent the warm start back to the night before the outage |
| [1102](1102-changed-share-from-noise.md) | `changed_row_share` measured quantization noise |
| [1103](1103-changed-share-and-heavy-rows.md) | `changed_row_share` skipped heavy rows |
| [1104](1104-comparison-with-more-centers.md) | `assign --compare-with` was refused if the earlier job had more centers |
| [1105](1105-warm-start-from-an-assign-job.md) | A warm start from an assign job moved centers on the same rows |
| [1106](1106-heavy-zero-vectors.md) | Heavy zero vectors changed the weight of the other rows |
| [1107](1107-repeated-recluster-request.md) | A repeated `recluster` request got `conflict` |
| [1108](1108-recipe-without-the-api-token.md) | The nightly recipe dropped no day on a host without the API token |
| [1109](1109-refused-checksum-files.md) | A directory with `checksums.sha512` or `NOTES.doc` was refused |
| [1110](1110-client-ahead-of-a-new-certificate.md) | The Python client failed just after `init --revoke` of the only coordinator |
| [1111](1111-initial-centers-from-the-fitted-table.md) | `init` from the fitted table's own rows failed |
| [1112](1112-dropped-mistake-at-one-site.md) | A dropped mistaken name blocked `assign --site --newest` |
| [1113](1113-assign-on-all-sites-omits-a-clustered-day.md) | `assign --newest` on all sites omitted a day that its job had clustered |
| [1114](1114-returning-site-after-an-assign-job.md) | A warm start from an assign job lost the segments of a returning site |
| [1115](1115-rounding-cost-around-a-far-anchor.md) | Light rows with fill values gave a coreset of 0 or 4 times the true cost |
| [1116](1116-changed-constant-beside-a-wide-column.md) | A warm start lost its IDs if a constant changed beside a wide column |
| [1120](1120-saturated-rows-took-their-cells-rate.md) | Rows of dominant weight left their cell undersampled |
| [1121](1121-rounding-check-counted-skipped-rows.md) | The rounding check counted skipped zero vectors |
| [1122](1122-appends-that-differed-before-rounding.md) | Appends that differed only before rounding were dropped |
| [1123](1123-warm-start-after-a-constant-changed.md) | A warm start lost its IDs after a constant column changed |
| [1124](1124-offsets-applied-to-earlier-centers.md) | `assign` shifted the centers of an earlier release |
| [1125](1125-constant-beside-a-wide-column.md) | A constant date was refused beside a wide column |
| [1126](1126-reclustered-exact-fit-skipped-the-check.md) | A reclustered exact fit skipped the rounding check |
| [1127](1127-exact-fill-value-refused-an-exact-fit.md) | An exact fill value refused an exact fit |
| [1128](1128-merged-integers-and-reader-options.md) | The check for merged integers ignored the reader options |
| [1129](1129-report-lists-earlier-files.md) | A report listed the earlier files of equal rows |
| [1140](1140-waiting-command-undid-a-later-one.md) | A command that waited for the lock undid a later purge |
| [1141](1141-purge-of-a-file-read-with-other-options.md) | A purge missed an append that read the same file with other options |
| [1142](1142-accepted-loss-forgot-keys.md) | An accepted loss forgot used keys |
| [1143](1143-overlapping-replacements-lost-a-partition.md) | Two overlapping replacements lost a partition |
| [1144](1144-copied-append-survived-a-replacement.md) | The copy of an append survived the replacement that it overlapped |
| [1145](1145-renewed-order-undid-a-purge.md) | A renewed order undid a later purge |
| [1146](1146-keyed-copy-with-an-expired-day.md) | A replica's keyed ingest was refused every night |
| [1147](1147-refused-ingest-is-partly-applied.md) | An ingest that failed with `conflict` was partly applied |
| [1160](1160-recluster-refused-after-a-revocation.md) | `recluster` was refused after a retirement or an accepted disk loss |
| [1161](1161-outdated-retirement-log.md) | An outdated retirement log retired or erased a site that had been accepted since |
| [1162](1162-repeated-retirement-erased-nothing.md) | After a restore, a repeated retirement erased nothing at a holder with later ingests |
| [1163](1163-optional-listing-required-a-relay.md) | An optional replica listing required the relay of a region without rows |
| [1164](1164-open-silent-excluded-node-delays-jobs.md) | Open: after a restore, a silent excluded or retired node delays each job |
| [1165](1165-open-dump-before-the-leader.md) | After `pg_restore`, a purge failed during a dump that started before the leader |
| [1166](1166-restore-steps-retired-a-returned-site.md) | The restore steps deleted the rows of a site that had returned |
| [1167](1167-ineffective-advice-after-a-restore.md) | After a restore, the advice of a refused `site-accept` had no effect |
| [1168](1168-restore-into-the-schema-of-a-role.md) | The documented `pg_restore` exited with 1 for a role with its own schema |
| [1180](1180-restore-replayed-a-command-that-had-lost.md) | A restore replayed a command that had lost to an ingest of unchanged rows |
| [1181](1181-interrupted-append-displaced-an-acknowledged-one.md) | After a restore, an interrupted append displaced the acknowledged one with its name |
| [1182](1182-copy-of-a-twice-appended-file.md) | A replica could not copy both appends of one file |
| [1190](1190-missed-weight-went-to-costly-rows.md) | Weight that the sample missed went to the costly rows |
| [1191](1191-weights-of-mean-one.md) | Weights of mean 1 counted as no weights |
| [1192](1192-open-three-levels-of-weight.md) | Three levels of weight in one cell were refused at some seeds |
| [1200](1200-repeated-lost-append-counted-twice.md) | A repeated lost append counted twice when its disk returned |
| [1201](1201-restore-dropped-a-kept-partition.md) | A restore dropped a partition that a new key had kept |
| [1202](1202-waiting-drop-undoes-a-keyed-ingest.md) | A waiting drop undid a later ingest of earlier contents |
| [1203](1203-purge-matches-other-ids.md) | Open: a purge erases a replaced append with equal features and other IDs |
| [1204](1204-restore-undoes-a-followed-purge.md) | A restore undid a retirement's purge that one holder had followed |
| [1205](1205-waiting-ingest-undoes-a-local-purge.md) | A waiting ingest undid a later purge at its own holder |
| [1206](1206-repeated-purge-with-an-omitted-day.md) | A keyed purge that had omitted a dropped day could not be repeated |
| [1207](1207-reused-key-omitted-a-partition.md) | A used key with another input omitted a partition |
| [1208](1208-second-restore-applies-an-interrupted-drop.md) | A second restore let an interrupted drop undo a later ingest |
| [1220](1220-damaged-pin-reply-reported-a-restore.md) | A damaged site name in a pin's reply blocked every job |
| [1221](1221-keys-from-before-the-upgrade.md) | A key from before the upgrade counted as new at other holders |
| [1240](1240-site-did-not-listen.md) | Not reproduced: a site did not listen after a restore |
| [1241](1241-open-dump-fails-beside-a-deletion.md) | Open: `pg_dump` fails if a job's table is dropped as it starts |
| [1242](1242-purge-missed-an-older-disk.md) | A purge never reached a disk that was restored from an older copy |
| [1280](1280-outliers-taken-for-a-changed-constant.md) | A warm start took new outliers for a changed constant |
| [1281](1281-fit-from-init-kept-costly-centers.md) | A fit from `init` kept centers that cost 1% more than a cold fit |
| [1282](1282-open-changed-share-of-tied-rows.md) | Open: `changed_row_share` is too low if many rows are tied between earlier centers |
| [1300](1300-audit-of-documented-limits.md) | Audit of the documented limits |
| [1301](1301-open-rows-chosen-by-their-hash.md) | Open: rows that are chosen by their hash avoid the sample |
| [1302](1302-open-restore-undoes-a-deletion.md) | Open: a restore returns a deleted job with purged rows |
| [1303](1303-open-rerun-after-an-upgrade.md) | Open: a rerun after an upgrade returns another coreset |
| [1320](1320-init-with-bytes-column-names.md) | `init` from a frame with `bytes` column names was refused |
| [1321](1321-index-and-joined-keys-as-features.md) | A pandas index or a joined key became a feature |
| [1322](1322-fit-transform-options.md) | `fit_transform` did not pass its reader options to `transform` |
| [1323](1323-empty-table-without-types.md) | A closed store's empty query result was refused |
| [1324](1324-warm-start-after-an-added-site.md) | Adding a site sent the warm start back to a job from before the addition |
| [1325](1325-export-of-purged-labels.md) | `export-labels` wrote purged IDs |
| [1326](1326-export-without-replica-of.md) | `export-labels` blamed the job for a missing permission |
| [1327](1327-assign-at-a-retired-site.md) | `assign --newest` ignored a retired site in `--site` |
| [1328](1328-purge-with-an-unreadable-commit-file.md) | A stored purge refused no waiting job after a read error |
| [1329](1329-race-in-the-mock-registry.md) | A storage test raced on its mock catalog |
| [1330](1330-second-restore-drops-a-kept-day.md) | A second restore dropped a day that a directory ingest had kept |
| [1331](1331-late-retries-during-a-restore.md) | Two kinds of late retry undid an ingest during a restore |
| [1332](1332-repair-undoes-a-replacement.md) | Open: a repair during a restore undoes an acknowledged replacement |
| [1333](1333-recorded-retry-is-refused.md) | The retry of an interrupted ingest was recorded, and then refused |
| [1334](1334-standardized-late-rows.md) | With standardization, late rows took their segments' IDs |
| [1335](1335-new-segment-beside-an-advancing-time.md) | Beside an advancing time, a new segment took an unchanged one's ID |
| [1336](1336-ids-of-a-fit-from-init.md) | A fit in memory from `init` gave unchanged segments' IDs to new ones |
| [1337](1337-late-rows-of-a-minority.md) | Late rows took an ID if the time advanced for under half of the rows |
| [1338](1338-new-segments-with-most-rows.md) | New segments with most rows took unchanged segments' IDs |
| [1339](1339-pooled-late-rows.md) | A center that pooled many segments' late rows took one segment's ID |
| [1340](1340-repair-repeats-an-old-purge.md) | A repair extended a purge of release 6a70870 to later rows |
| [1341](1341-backup-applies-a-refused-replacement.md) | Open: a disk backup can still apply a refused replacement |
| [1342](1342-repeated-rollback-discards-a-partition.md) | Accepting a disk backup discarded a partition that it held |
| [1343](1343-spared-rows-refused-as-purged.md) | Rows that a purge spared were refused as purged |
| [1344](1344-empty-slice-of-strings.md) | `ingest_rows` refused a table with an empty chunk |
| [1345](1345-retry-beside-an-unknown-disk.md) | Open: during a restore, a late retry undoes the ingests of a disk that is accepted later |
| [1360](1360-deletion-after-an-abandoned-commit.md) | A deleted job's result stayed after an outage of the synchronous replica |
| [1361](1361-listed-state-after-an-abandoned-commit.md) | A job was listed as cancelled, and then read as pinning |
| [1362](1362-leaked-postgresql-backends.md) | Server connections accumulated while the synchronous replica was down |
| [1363](1363-store-outage-charged-to-a-relay.md) | An outage of the job store counted as a relay's |
| [1364](1364-expired-rerun-beside-a-new-replica.md) | An expired rerun waited, and reported a healthy replica's disk as lost |
| [1380](1380-late-replacement-with-another-digest.md) | A late retry of `--replace` dropped later partitions |
| [1381](1381-purge-missed-converted-ids.md) | A purge missed an append whose IDs changed their form |
| [1382](1382-purge-missed-an-extended-digest.md) | A purge missed an append of the same rows in other files |
| [1383](1383-late-retry-of-rows-without-ranges.md) | A late retry of an ingest from before the upgrade replaced newer rows |
| [1384](1384-replacement-kept-another-dates-errors.md) | An append counted twice after a replacement kept another date's errors |
| [1385](1385-copies-with-other-range-errors.md) | A float32 copy, and a repeated file after an upgrade, counted twice |
| [1400](1400-purge-of-another-name-erased-a-newer-disk.md) | A purge of another partition erased rows on a disk that was newer than the catalog |
| [1401](1401-retry-during-a-restore.md) | A retry during a restore undid another holder's ingests |
| [1402](1402-repair-after-a-lost-reservation.md) | A repair let an interrupted replacement drop a later ingest |
| [1403](1403-repair-kept-a-revocation.md) | After a repair, a rerun on current rows was refused as purged |
| [1404](1404-purged-copy-stayed-listed.md) | A holder stayed listed for a partition whose files a purge had removed |
| [1405](1405-replacement-of-format-2-not-replayed.md) | Open: a restore returns rows that a replacement of release 6a70870 had removed |
| [1406](1406-disk-restored-after-a-purge.md) | Open: a disk that is restored after a purge keeps the rows until its next command |
| [1420](1420-changed-constant-with-outliers.md) | A missing value in a changed constant column permuted a warm start's IDs |
| [1421](1421-constant-with-a-second-value.md) | A warm start permuted its IDs if just over half of the rows had a new constant |
| [1422](1422-changed-share-beside-a-changed-constant.md) | `changed_row_share` was 0.92 although no label changed |
| [1423](1423-printed-float32-copies.md) | An exact fit was refused if a CSV file held float32 copies of another file's values |
| [1424](1424-fit-in-memory-after-a-changed-constant.md) | A fit in memory lost the order of `init` if a constant column changed |
| [1440](1440-retry-of-a-rolled-back-copy.md) | The retry of a rolled-back copy returned purged rows |
| [1441](1441-keys-of-unnamed-ingests-after-an-upgrade.md) | A late copy with the key of an unnamed ingest from before the upgrade undid a removal |
| [1442](1442-repair-after-an-upgrade.md) | After an upgrade, the repair of a damaged entry returned purged rows |
| [1443](1443-backup-with-a-refused-version.md) | Accepting a disk backup applied part of a refused replacement |
| [1460](1460-new-segment-in-a-constant-column.md) | A new segment in a formerly zero column took the ID of an unchanged segment |
| [1461](1461-outliers-in-the-previous-constant.md) | A warm start permuted its IDs if the earlier job's constant had outliers |
| [1462](1462-short-decimals-merged-across-files.md) | Open: prices that merge across a partition's files pass as an exact fit |
| [1463](1463-standardized-column-becomes-constant.md) | `relocated_ids` listed unchanged segments if a standardized column became constant |
| [1464](1464-late-rows-after-one-center.md) | Open: after a job with one center, late rows take its ID |
| [1480](1480-lost-jobs-exceeded-the-lock-table.md) | The results of many lost jobs were never erased |
| [1481](1481-open-data-frame-output-with-skipped-rows.md) | Open: `transform` fails with pandas output if it skips a row |
| [1482](1482-inferred-drop-on-a-diverged-disk.md) | Accepting a diverged disk deleted a partition at the replica |
| [1483](1483-drop-overtaken-by-a-copy.md) | A drop succeeded although a concurrent copy kept its partition |
| [1484](1484-shutdown-freed-the-reserve.md) | A restart on a full disk lost the job store's reserve |
| [1485](1485-recipe-hid-exit-codes.md) | The nightly recipe hid its steps' exit codes |
| [1486](1486-numeric-second-header.md) | A pivot table's second header was clustered as a row |
| [1487](1487-standardized-directions-as-initial-centers.md) | Saved centers of a standardized cosine job lost their IDs |
| [1488](1488-standardized-directions-in-a-profile.md) | Open: a standardized cosine job's profile has centers outside their segments |
| [1489](1489-open-changed-constant-under-cosine.md) | Open: a cosine warm start permutes its IDs if a constant column changes much |
| [1490](1490-daemon-start-acknowledged-an-ingest.md) | A daemon's start acknowledged a killed ingest |
| [1491](1491-matching-stopped-after-32-rounds.md) | A warm start gave most IDs by index if a wide column became 0 |
| [1492](1492-changed-share-without-scales.md) | A standardized job from initial centers reported a wrong changed share |
| [1493](1493-open-keyed-copy-omits-a-lost-day.md) | Open: a keyed copy omits a day that was lost before the upgrade |
| [1494](1494-refused-export-of-a-join.md) | The export of a join was refused as a pivot table |
| [1495](1495-open-price-tier-takes-another-value.md) | Open: segments swap IDs if they move to other segments' earlier values |
| [1496](1496-open-repeated-append-takes-a-pinned-name.md) | Open: the purge of a repeated append erases dropped rows that a job pins |
| [1497](1497-open-retry-returns-a-purged-file.md) | Open: the keyed retry of an append of several files returns a purged one |
| [1498](1498-open-false-refusals-of-keyed-retries.md) | Open: some keyed retries are refused with a false reason |
| [1500](1500-ingests-wait-for-acceptances.md) | During a restore, a replicated site's ingests wait for its acceptances |
| [1510](1510-retry-beside-a-removed-holder.md) | A retry undid the ingest of a holder outside the configuration |
| [1511](1511-refusal-omitted-the-retirement.md) | A refusal during a restore omitted the site's retirement |
| [1512](1512-open-accepted-site-without-an-ingest.md) | Open: jobs do not wait for an accepted site that never had an ingest |
| [1513](1513-configured-holder-hid-a-rebuilt-entry.md) | Open: a disk backup applies a refused ingest during a restore and a repair |
| [1540](1540-two-holders-used-one-key.md) | Two holders stored different rows under one key |
| [1541](1541-retry-after-a-repeated-rollback.md) | A retry returned purged rows after `site-accept` had repeated a rollback |
| [1542](1542-purge-missed-an-interrupted-replacement.md) | A purge missed an interrupted unnamed `--replace` of the same file |
| [1543](1543-acceptance-kept-unlisted-purged-rows.md) | `site-accept` kept an older disk's interrupted ingest of a purged partition |
| [1544](1544-late-copy-of-an-earlier-replacement.md) | The late copy of a `--replace` from before the upgrade dropped later partitions |
| [1560](1560-comparison-of-id-matchings.md) | Comparing ID matchings on planted segments |
| [1580](1580-retry-of-an-overtaken-replacement.md) | The retry of a replacement succeeded although an earlier partition remained |
| [1581](1581-keyed-retry-after-a-name-collision.md) | The keyed retry of a killed append was refused as a late retry |
| [1582](1582-repeated-append-took-another-name.md) | A repeated purge erased a repeated append |
| [1583](1583-repetition-of-a-lost-replacement.md) | A lost replacement could not be repeated |
| [1584](1584-acceptance-conflicted-with-another-site.md) | An older disk could not be accepted after a file had moved or the columns had changed |
