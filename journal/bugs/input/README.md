# Bugs: input files and sites

| Entry | Subject |
|---|---|
| [0617](0617-fifo-as-a-registered-file.md) | A FIFO in place of a registered file blocked the site |
| [0745](0745-header-zero.md) | `header=0` meant no header |
| [0750](0750-partly-committed-directory.md) | A partly committed directory was read as complete |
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
| [0766](0766-another-vector-column.md) | Centers were applied to another vector column |
| [0771](0771-column-order-without-a-header.md) | One file's column order was applied to every CSV file without a header |
| [0773](0773-uniform-integers-were-refused.md) | Uniformly distributed integer features were refused |
| [0774](0774-three-decimal-places-were-refused.md) | Numbers with three decimal places were refused |
| [0775](0775-short-last-number-was-refused.md) | A complete CSV file with a short last number was refused |
| [0776](0776-unnamed-index-level.md) | An unnamed index level after a named one was a feature |
| [0777](0777-sums-among-other-statistics.md) | A row of sums was read if it was not the last line of a CSV file |
| [0778](0778-readme-blocked-a-directory.md) | `README.markdown` and `README.en.txt` blocked a directory |
| [0850](0850-nested-partition-directories.md) | A subdirectory replaced the partition of its parent |
| [0880](0880-chance-sums-were-refused.md) | Ordinary tables were refused as holding sums |
| [0970](0970-sum-in-one-column.md) | A row of sums was read if only one column showed it |
| [0971](0971-years-above-counts.md) | A header of years above counts was read as a row |
| [0972](0972-nulls-of-a-single-column.md) | Missing values of a one-column CSV file vanished |
| [1109](1109-refused-checksum-files.md) | A directory with `checksums.sha512` or `NOTES.doc` was refused |
| [1321](1321-index-and-joined-keys-as-features.md) | A pandas index or a joined key became a feature |
| [1323](1323-empty-table-without-types.md) | A closed store's empty query result was refused |
| [1344](1344-empty-slice-of-strings.md) | `ingest_rows` refused a table with an empty chunk |
| [1486](1486-numeric-second-header.md) | A pivot table's second header was clustered as a row |
| [2451](2451-half-written-file-failed-an-operation.md) | A half-written file failed an operation at once |
| [2511](2511-unfinished-day-was-empty.md) | A day that was still being written was ingested as a day without rows |
| [2520](2520-s3-output-written-locally.md) | An `s3://` output went to a local directory |
| [2521](2521-replaced-object-read-as-a-mixture.md) | A replaced object was read as a mixture of two versions |
| [2522](2522-run-ignored-the-layout-on-s3.md) | `run` ignored regions and sites below a prefix |
| [2523](2523-untyped-null-vectors-refused.md) | A part of untyped null vectors was refused |
| [2524](2524-marker-of-the-same-second.md) | An old `_SUCCESS` of the same second finished a write on S3 |
| [2601](2601-part-without-rows-hid-an-unfinished-write.md) | A part without rows hid an unfinished write |
| [2603](2603-half-written-streams-failed-an-operation.md) | A half-written gzip file or Arrow stream failed an operation at once |
| [2734](2734-part-without-bytes-counted-as-empty.md) | A part without bytes counted as empty beside other parts |
| [2735](2735-empty-day-blocked-its-table.md) | A finished day without rows blocked its table while another day was staged |
| [2761](2761-previewed-relation-and-partly-read-stream.md) | A previewed DuckDB relation lost its first rows |
| [2762](2762-generated-index-names.md) | Row numbers under a generated name were a feature |
| [2763](2763-wildcard-beside-a-list.md) | `--feature-columns '*'` omitted the numeric columns beside a list |
| [2764](2764-formatted-numbers-were-skipped.md) | `--skip-invalid-rows` skipped exactly the large values |
| [2766](2766-stale-parts-as-arguments.md) | Stale parts were read if they were named |
| [2767](2767-registered-link-and-relative-path.md) | Every job failed on a file that was registered through a link or by a relative path |
| [2768](2768-labels-of-sums.md) | The label of a row of sums was judged by the last row and the first column alone |
| [2770](2770-predict-refused-what-run-accepted.md) | `predict` refused files that `run` had accepted |
| [2771](2771-stray-quotes-and-quoted-numeric-headers.md) | Rows between two stray quotes, and quoted numeric headers, were misread |
| [2773](2773-order-of-columns-without-a-header.md) | `predict` gave wrong labels after an ingest had reordered columns without a header |
| [2774](2774-wide-ids-returned-as-text.md) | uint64 and decimal IDs returned as text |
| [2775](2775-permuted-tensors-of-an-earlier-release.md) | A model or dataset of f3085ca was combined with tensors in another order |
| [2776](2776-rows-beside-the-region-directories.md) | `run` and `predict` omitted rows beside the region directories |
| [2858](2858-registered-bool8-files-failed-after-an-upgrade.md) | Registered bool8 files failed after an upgrade |
| [3022](3022-quoted-rows-thousands-and-subtotals.md) | Three rules for tables lost rows or read sums |
| [3225](3225-three-total-rows-and-a-quoted-first-row.md) | Three rows of sums were read, and a quoted first row was lost |
