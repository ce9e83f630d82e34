# One purge refused every later unnamed replacement

**Found by** an independent test of nightly use. After `--replace --purge`, each night's `ingest --all-sites --replace` asked for `--if-version`, which it cannot pass.

**Cause.** A purge marks its names, so that the retry of an ingest that never committed cannot bring erased rows. Every unnamed replacement has the same name.

**Fix.** The log has every attempt at an operation. The mark of that name now stops only an operation with the parameters of one that started before the purge, unless one has committed at the site since. Purged rows and files stay refused.

**Limit.** A local command's attempts are not logged, so it equals such a retry, and still needs `--if-version`. Operations are remembered for 30 days.

**Test.** `test_only_a_replacement_that_may_precede_the_purge_is_refused`.
