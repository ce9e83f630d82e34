# Bugs: rounding and value ranges

| Entry | Subject |
|---|---|
| [0740](0740-rounded-in-process-coreset.md) | The coreset of a fit in the process was rounded |
| [0748](0748-assign-compared-in-float32.md) | `assign` compared distances in float32 |
| [0767](0767-value-range-of-assign.md) | `assign` on later rows overflowed, and ignored their rounding |
| [0772](0772-assign-refused-an-exact-fit.md) | `assign` refused a standardized job that fits its rows exactly |
| [0854](0854-rounding-of-upgraded-data.md) | The rounding check skipped upgraded rows |
| [0860](0860-precision-loss-on-a-repeated-append.md) | A repeated append ignored --allow-precision-loss |
| [0882](0882-fill-values-in-upgraded-rows.md) | Fill values in upgraded rows block jobs |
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
| [1000](1000-refused-constant-column.md) | A job was refused for a constant date |
| [1001](1001-holders-with-other-rounding-errors.md) | Holders of one digest had different constants |
| [1002](1002-integers-in-mixed-lists.md) | Large integers in lists and object arrays were merged |
| [1115](1115-rounding-cost-around-a-far-anchor.md) | Light rows with fill values gave a coreset of 0 or 4 times the true cost |
| [1121](1121-rounding-check-counted-skipped-rows.md) | The rounding check counted skipped zero vectors |
| [1122](1122-appends-that-differed-before-rounding.md) | Appends that differed only before rounding were dropped |
| [1125](1125-constant-beside-a-wide-column.md) | A constant date was refused beside a wide column |
| [1126](1126-reclustered-exact-fit-skipped-the-check.md) | A reclustered exact fit skipped the rounding check |
| [1127](1127-exact-fill-value-refused-an-exact-fit.md) | An exact fill value refused an exact fit |
| [1128](1128-merged-integers-and-reader-options.md) | The check for merged integers ignored the reader options |
| [1384](1384-replacement-kept-another-dates-errors.md) | An append counted twice after a replacement kept another date's errors |
| [1385](1385-copies-with-other-range-errors.md) | A float32 copy, and a repeated file after an upgrade, counted twice |
| [1423](1423-printed-float32-copies.md) | An exact fit was refused if a CSV file held float32 copies of another file's values |
| [1462](1462-short-decimals-merged-across-files.md) | Open: prices that merge across a partition's files pass as an exact fit |
| [2769](2769-decimals-rounded-twice.md) | Decimals and their digits in CSV had two digests |
| [2880](2880-exact-fits-split-and-merged-rows.md) | An exact fit split equal rows and merged distinct ones |
| [2881](2881-precision-loss-and-underflow.md) | `--allow-precision-loss` was ignored, and a tiny column was a constant |
| [2883](2883-fill-value-hid-the-rounding-of-labels.md) | A fill value hid the rounding that it caused from `assign` |
| [2980](2980-total-weight-overflowed-float32.md) | A total weight beyond float32 failed without a cause |
