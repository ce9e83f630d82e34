# Structure review

Checked with the include graph, a clone detector, and lists of functions that are defined twice or never called.

| Check | Result |
|---|---|
| Dependencies | Each directory's production code includes only directories above it in the source layout |
| File size | No source file is over 400 lines |
| Dead code | No unused function, field or message member was found; every option of the programs is in the manual |

Merged: `index_versions` in the coordinator, the RPC tests' error matcher and temporary directory, `wait_until` in the
Python tests, and the rules of the fuzz targets.

Similar code that stays separate:

| Code | Reason |
|---|---|
| Atomic replacement in `OutputFile`, `replace_small_file` and the segment store | The first streams and accepts pipes, the second creates private files, and the third goes through `FileSystem` so that tests can fail each call |
| `parse_message` in `base` and in the job store | The second verifies a checksum and reports `data_loss`, not `invalid_argument` |
| `compute_squared_norm` in the row transform and in the solver | One sums in float64 and one in float32; sharing either would change results |
| Starting PostgreSQL in C++ and in Python; cost functions in the tests and the harness | The history checker and the oracle share no code with what they check |

The manual had drifted where behavior was added later: it said that sites do not compare feature names, and the security
page lacked two cases in which rows travel exactly.

## Outside the checkout

The tarball was unpacked under a path with a space and run with an empty environment; only glibc came from the host. On
1,000,000 × 64 generated rows, 16 sites and k = 20, the weights summed to the row count, and the coreset's cost on the
job's centers was 0.13% below the float64 cost on all rows. The Python package, installed from a local git URL, returned
the same centers bit for bit.
