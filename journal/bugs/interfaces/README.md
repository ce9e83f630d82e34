# Bugs: interfaces and operations

| Entry | Subject |
|---|---|
| [0741](0741-columns-of-initial-centers.md) | Initial centers with other columns were taken by position |
| [0742](0742-masked-weights.md) | Masked weights and centers counted |
| [0743](0743-stale-predictor.md) | `predict` ignored changed centers |
| [0744](0744-failed-fit-and-point-count.md) | A failed fit kept its model, and its report counted zero vectors |
| [0746](0746-fetch-removed-its-labels.md) | `fetch` of an assign job removed that job's labels |
| [0747](0747-arrays-without-a-report.md) | `fetch` left another job's arrays beside its report |
| [0749](0749-labels-only-at-the-serving-holder.md) | Labels existed only at the holder that served `assign` |
| [0751](0751-label-block-bounds.md) | A label block could have more row indexes than rows |
| [0762](0762-order-of-sites-in-labels.md) | `run` and `predict` ordered the sites differently |
| [0763](0763-predict-ignored-feature-names.md) | `predict` ignored the model's feature names |
| [0764](0764-python-ignored-revocations.md) | Python accepted a revoked coordinator |
| [0768](0768-outputs-of-profile.md) | `profile` overwrote one of its outputs with the other |
| [0769](0769-export-overwrote-a-registered-file.md) | `export-labels` overwrote a registered file |
| [0779](0779-export-overwrote-another-sites-file.md) | `export-labels` overwrote another site's registered file |
| [0829](0829-nightly-recipe-on-first-and-repeated-nights.md) | The nightly recipe failed on its first nights, and the example on a repeated one |
| [0950](0950-assign-without-a-day.md) | `assign --site --newest` was done without a day of the window |
| [0951](0951-expire-dropped-appends.md) | The nightly example dropped unnamed appends |
| [0952](0952-early-initial-centers.md) | Initial centers were not checked against rows that arrived later |
| [0955](0955-schema-of-empty-exports.md) | A site without rows exported another schema |
| [0956](0956-empty-arguments.md) | Empty arguments selected the defaults |
| [0957](0957-interrupted-cost-curve.md) | An interrupted cost curve left a job behind |
| [1065](1065-assign-without-an-expired-day.md) | `assign --site --newest` was done without a day that the other sites had dropped |
| [1105](1105-warm-start-from-an-assign-job.md) | A warm start from an assign job moved centers on the same rows |
| [1106](1106-heavy-zero-vectors.md) | Heavy zero vectors changed the weight of the other rows |
| [1108](1108-recipe-without-the-api-token.md) | The nightly recipe dropped no day on a host without the API token |
| [1110](1110-client-ahead-of-a-new-certificate.md) | The Python client failed just after `init --revoke` of the only coordinator |
| [1111](1111-initial-centers-from-the-fitted-table.md) | `init` from the fitted table's own rows failed |
| [1113](1113-assign-on-all-sites-omits-a-clustered-day.md) | `assign --newest` on all sites omitted a day that its job had clustered |
| [1129](1129-report-lists-earlier-files.md) | A report listed the earlier files of equal rows |
| [1320](1320-init-with-bytes-column-names.md) | `init` from a frame with `bytes` column names was refused |
| [1322](1322-fit-transform-options.md) | `fit_transform` did not pass its reader options to `transform` |
| [1325](1325-export-of-purged-labels.md) | `export-labels` wrote purged IDs |
| [1326](1326-export-without-replica-of.md) | `export-labels` blamed the job for a missing permission |
| [1327](1327-assign-at-a-retired-site.md) | `assign --newest` ignored a retired site in `--site` |
| [1481](1481-open-data-frame-output-with-skipped-rows.md) | Open: `transform` fails with pandas output if it skips a row |
| [1485](1485-recipe-hid-exit-codes.md) | The nightly recipe hid its steps' exit codes |
| [1494](1494-refused-export-of-a-join.md) | The export of a join was refused as a pivot table |
| [2241](2241-export-of-a-frozen-host.md) | A frozen host's export overwrote a later one |
| [2513](2513-error-quoted-an-id.md) | The error of a fleet ingest carried an ID out of its site |
| [2560](2560-an-earlier-program-unlisted-intact-rows.md) | The program of an earlier release unlisted intact rows |
| [2708](2708-exports-left-temporary-files.md) | Exports left temporary files, and did not sync new directories |
| [2760](2760-names-with-list-syntax.md) | A purge of `[2030]` erased `2030` |
| [2805](2805-estimate-had-no-seed.md) | `coreset estimate` could not be given a job's seed |
| [2939](2939-links-led-out-of-the-roots.md) | Links led out of `input_roots` and `output_roots` |
| [3042](3042-summary-above-a-root-was-ignored.md) | An operation ingested stale parts below a root per site |
| [3260](3260-damaged-part-was-reported-as-unavailable.md) | A damaged part was reported as unavailable |
