# A test failed on another test's sockets

**Found by** a CI run with one failure, whose name a later hang kept from being printed. A rerun of that code under load failed in
`test_labels_are_exact_where_float32_scores_are_not`, the only case that turned every warning into an error.

**Cause.** `run_slow_proxy` stopped its event loop with connections open. When the garbage collector happened to finalize them in that
case, their `ResourceWarning` failed it. The product was not involved.

**Fix.** The proxy runs in its own process. Garbage is collected before a case that has its own warning filters.

**Test.** `test_garbage_of_one_case_does_not_fail_the_next`.
