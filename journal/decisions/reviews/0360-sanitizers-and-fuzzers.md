# Sanitizers and fuzzers after the redesign

The redesign added background tasks and stored formats that no sanitizer had checked. The runs found no memory error or
data race in the ledger's renewal, pings, range transfers, hedged calls, the coreset and calibrate steps, the holder
notifier, prefaulting or the mapping cache. No fix changes a job's result.

## Findings

| Tool | Finding | Fix |
|---|---|---|
| TSan | `coreset init` shared a new CA certificate between threads before OpenSSL had filled its extension cache | Fill it at creation, as for parsed certificates |
| Fuzzer | An index record with a row index outside its segment threw `std::out_of_range`. Reading the code showed the same for a short row table. Both need valid checksums | Both throw `Error` |
| ASan | Two tests gave `TlsStream` a temporary context, which it now keeps for reloading credentials | That constructor is deleted |
| LSan | GCC 15.3 does not destroy an initializer list in a range expression that throws; one test had one | A named variable |

ASan could not see two kinds of memory: a `Buffer` of 4 MiB or more, which is a separate mapping, and Arrow's default pool.
Both now come from the heap under ASan, the first up to 4 GiB. Only the TSan build therefore runs the mapping cache.

Two kinds of TSan reports came from uninstrumented libraries. Those on Parquet pages, which looked like a race between a
site's readers, disappear with Arrow's system allocator. Those on Protobuf's lazy tables are suppressed.

## Runs

| Tool | Passed, after those fixes |
|---|---|
| ASan with UBSan | All C++ tests but three; `test_row_cache`, `test_faults`, `test_job_commands`, `test_partitions`, `test_analytics`, `test_history_nights` |
| TSan | The C++ tests of base, coordinator, job_store, relay, rpc, sample_index, storage, testbed and the Arrow formats; the same Python tests but `test_analytics`; a history of 12 jobs under faults |

The three are the simulation's nights and its two seed ranges. Their processes reached a timeout of 800 s on a loaded
host, without a report.

Each fuzzer's last run took 40 s under ASan with UBSan, which is shallow:

| Fuzzer | Inputs | Fuzzer | Inputs |
|---|---|---|---|
| `coreset_part` (new) | 86,294 | `row_coder` | 106,947 |
| `label_file` (new) | 454,114 | `quantized_rows` | 179,493 |
| `model` (new) | 176,798 | `difference` | 248,523 |
| `sample_index` (new) | 21,477 | `modulo` | 1,212,735 |
| `manifest` | 34,634 | `residual` | 454,280 |
| `flat_file` | 26,865 | | |

`StoredCoreset` and `IndexDirectory` have no fuzzer behind their checksums, and their readers trust that the sizes of their
tables agree.
