# Layers of the source, and the parts of the job life cycle

Six subdirectories of `algorithm/`, eight of `coordinator/` and two of `storage/` included each other in cycles. `JobLifecycle` had about
60 methods in six files. The routes repeated the request members and query parameters that `openapi.json` lists.

| Problem | Option | Verdict |
|---|---|---|
| Cycles | Forward declarations and callbacks | Rejected: they hide a dependency and keep it |
| | Move files, and add `algorithm/{refinement,budget}`, `coordinator/admission` and `storage/store` | Chosen. Only a few declarations had to change files. `tests/tooling/test_layout.py` fails on a cycle; C++ tests may include any directory |
| `JobLifecycle` | A pure state machine without threads | Not tried: it changes the order of writes, which the fault tests have checked for the present code |
| | Keep the function bodies and the lock order, and divide them by the state that they use | Chosen: `JobSubmitter`, `JobDeleter`, `JobScheduler`, and functions for the queue, the stages and series. The deleter learns of changed records through an observer |
| API schema | Generate the encoders and the Python types from `openapi.json` | Rejected: most response members are computed, so a generator would need a second mapping |
| | The server reads each request's member and query names from the document, and tests compare the responses and the Python types with it | Chosen. The 13 lists of members in the routes are gone |
| Earlier formats | Move the reader of version 1 coresets and its decoder to `migration/` | Chosen. The Python extension's libraries no longer contain them |
| | Move every branch on an earlier version there too | Rejected: those of coresets 2 and 3, label files and the job store's schema share most of their code with the current format. Converting the files instead would rewrite stored results |

The golden digests are unchanged. A search for functions without a caller found two that only tests use, and a search for
repeated runs of six lines found no repeated logic in the C++ source, only the preambles of kernels and fuzzers.
