# Open: a late replica that already has a later partition cannot serve a job

**Found by** an independent test of the jobs. A job without bounds read two days. The replica then ingested three days in
one version. With the first holder down, `assign` was refused. No answer is wrong.

**Cause.** A holder serves a selection from a version with exactly those partitions, apart from `omitted_partitions`. A
late holder's further names are not added to that list.

**Fix.** None yet. `SiteHolders` would have to carry the names to a running job's relays, and the list has at most 512 bytes.

**Test.** `test_assign_uses_it_if_it_ingested_a_later_partition_first`, an expected failure.
