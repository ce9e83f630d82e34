# 0067: Sanitizers with prebuilt libraries

The environment's libraries are not instrumented, and building them would take longer than everything else together.

| Obstacle | Choice | What is lost |
|---|---|---|
| TSan cannot see TBB's synchronization | The TSan build runs `run_parallel` on three plain threads. Suppressing TBB would hide every race in a loop body, whose stacks contain TBB's frames | The one line that calls TBB |
| 29 reports on reference counts between Arrow's CSV threads | One suppression, `race:libarrow.so` | Races with an Arrow frame in either stack |
| A later report on two threads that build Protobuf descriptors, under an uninstrumented Abseil mutex | One suppression, `DescriptorPool` | Races inside that pool |
| Protobuf writes into containers that our inlined code has marked | `detect_container_overflow=0`; `_GLIBCXX_ASSERTIONS` checks standard containers | Overruns within a repeated field's capacity |
| GCC rejects Abseil's hash tables under UBSan's null checks | Those checks are off in one file | |
| Fibers crashed under ASan's use-after-return check | It is off in the simulation's programs | |
| GCC's TSan does not model the fences in Asio, and warns at compile time | Nothing; no report followed | |

A local cluster restarts a node that a sanitizer has ended, so a job can succeed despite a report. Reports therefore go
to files, and any file fails the run.

Neither build reported a defect in this project's code. On a busy host the longest programs took 8 minutes (TSan, kernels)
and 13 minutes (ASan, simulation), so the target is not part of CI.
