# Users' files and mistakes

CSV and TOML samples were rewritten in about 130 ways, and about 60 further files covered the binary formats and unusual
exports. The command line, the API and the Python package were used with typical mistakes. Nearly every refusal named its
cause. These cases gave a wrong result or lost data, without a message:

| Case | Effect | Now |
|---|---|---|
| `run` with a site's directory as the output directory | The site was left out: 15,000 of 20,000 rows | Refused |
| `ingest --replace --skip-invalid-rows` when every row is invalid | Replaced the rows by none (found by reading) | Refused |
| Python `replace="false"` | Replaced the rows | Refused |
| A file named twice in one ingest | Its rows counted twice | Refused |
| `--skip-invalid-rows` with thousands separators | Dropped exactly the large values | Refused |
| Years as column names | Read as a row | Needs `--header` or `--no-header` |
| A last line labeled `Total` | Read as a row | Refused |
| A list column `tag_ids` beside numeric columns | Became the only feature | Needs an option |
| IDs in Latin-1 | A labels file that PyArrow cannot decode | Refused |
| `GET /v1/jobs?state=failed` | Listed every job, which is dangerous now that a list can feed `delete` | Refused |

The total line is recognized by its label. Comparing it with the column sums would fail on rounded or averaged totals,
and match by chance on small one-hot data. A total line without a label is still read as a row.

Refusing data files beside the region directories was tried and withdrawn: an input directory may rightly hold related
files there. They give a warning instead.

Left as they are: a line of only delimiters is an invalid row, because pandas writes a row of missing values so, and
dropping it would shift the labels. Semicolons and tabs need `--delimiter`, as the message says.
