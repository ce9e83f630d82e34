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
