# A replaced job store took over without consent

**Found by** an independent test of the fix. In two scenarios, a replaced server led again, and a done job read as `failed`.

**Causes.** The first fix of 2620 made a coordinator that stood by offer its lease. The receiver's address had never led, so it took the replaced server for a restored backup.
The first fix of 2621 implied `--discard-successor` if no relay was lost or empty, which also holds when a successful `catalog-recover` is repeated.

**Fix.** The handover is removed, and returning to a replaced job store always needs `--discard-successor`.

**Cost.** The outage of 2620 after a base backup restored in place is a known issue again, with a strict xfail. By the code, a replaced server still takes over if a coordinator whose address has never led acquires the lease by itself.

**Tests.** `test_repeated_recovery_of_empty_relays_keeps_the_successor` and `ClonedStoreTest`. The handover has no regression test, since its absence shows only after a delay.
