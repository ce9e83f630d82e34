# Structure, and runs outside the checkout

## Structure

The include graph still points one way. Each change below left all digests as they were.

| Finding | Change |
|---|---|
| Four owners of a descriptor, two read loops, two write loops, and three mappings of `errno` to error codes | One of each in `base/file_descriptor`; whole-file access is in `rpc/small_file` |
| The simulation's message row limit was a process-wide variable | It is a member of `ClusterLimits`, and travels in `JobSetup` |
| A general parallel loop in `storage/segment_scan` | Moved to `base/parallel` |
| A hand-written lowercase function | Abseil's |

## Runs at 8d837dc

| Check | Result |
|---|---|
| `make demo` in a fresh clone, without an environment or a compiler cache | Passed in 3 minutes, with 12 build jobs on a loaded host |
| The tarball, under a path with a space, with an empty environment and the build's prefix moved away | Ran 1,000,000 × 64 rows on 16 sites with k = 20. The weights summed to the row count, and the coreset's cost on the job's centers was 0.08% below that of all rows |
| The Python package from a local git URL | The same centers bit for bit, and every label equal to NumPy's. It was installed offline with `--no-build-isolation`, so resolving its dependencies was not tested |
| Six fuzzers under ASan and UBSan, two minutes each | No finding, in 0.16 to 6.0 million runs each |
| The stored fixture | Opens. Its stored files are unchanged; `expected.json` lost `accuracy.attempt_count` when reports did |
