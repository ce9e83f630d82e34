# Input is judged by structure and names

## Problem

Three detectors judged a file by its values: keys (distinct, sorted, dense or large integers), sums (one of the last 8 rows against the
rows above) and quoted lines that look like rows. Each refused ordinary data by chance: counts named `hockey` or `visit_number`,
200 log-normal amounts in cents, a last line that happened to equal a sum, valid RFC 4180. Each still missed cases of its own kind
([0753](../../bugs/input/0753-keys-under-a-neutral-name.md), [0880](../../bugs/input/0880-chance-sums-were-refused.md), [0970](../../bugs/input/0970-sum-in-one-column.md)). A nightly
export could pass for a year and then be refused with no change of schema.

## Options

| Option | Result |
|---|---|
| Tune the thresholds again | The refused and the missed files can be the same bytes, so no threshold separates them |
| Warn instead of refusing | Keeps about 300 lines, and nobody reads a nightly job's warnings |
| Require `--header` and `--feature-columns` always | Certain, but breaks every ordinary command |
| Delete the detectors; print the columns | Chosen. The manual defines the reading of what the bytes cannot show |

## What remains, and why

- **Key names.** `*id`, `*key` and `*number` needed a list of exceptions that English never completes. These endings now count only
  after a separator (`id`) or a kind of record (`customer`, `invoice`). That list can only miss, and a miss shows in the printed columns.
- **Numeric headers.** Deleting this check would read wavelengths and years as a row, and refusing every numeric first line would refuse
  files from `numpy.savetxt`. So a few forms of line 1 are refused. They depend on values, and can refuse a file without a header by
  chance: three Poisson(3) counts are `1,2,3` in 0.75% of files.
- **Thousands points.** Semicolons mark the locales that write `6.031` for 6031, so both readings are ordinary there. With commas or tabs,
  `%.3f` is far more common.
- **Labels of sums.** The sum detector also caught `frame.loc["Total"]` in Parquet, so the label is now checked in every table format.
- **A list beside scalars.** Refusing every such table would refuse an embedding with a price. The list must be longer than the
  scalars are many, or be named like a vector, since Spark's `VectorAssembler` leaves its source columns beside `features`.

The cost: row numbers under a name such as `n`, and unlabeled sums, were refused and are now read.

## Type metadata

Tensor permutations are applied. The first attempt followed the format's text for every permutation, but PyArrow 25 writes `[1,2,0]`
where the text requires `[2,0,1]`. Only permutations that equal their inverse have one meaning, and the others are refused. Permuted
files are copied and never registered, so files that an earlier release registered keep the order of their stored index.
Other extension types, such as `pandas.period`, need `--feature-columns`.

uint64 and decimal IDs still return as exact text. Stored datasets record them as strings, and another type would refuse their next ingest.
