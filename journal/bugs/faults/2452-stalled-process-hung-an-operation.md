# A stalled process kept an operation running for ever

**Found by** an independent test of the limits. A site's process was stopped while its daemon answered, and the operation neither ended nor named the site.

**Cause.** The daemon reported progress for as long as it waited.

**Fix.** The daemon samples the process's CPU time. After the site timeout without any, and at least `progress_timeout_seconds`, the site fails with exit code 3 and the process is terminated. The log refuses its command from then on.
CPU time needs no hook in the readers, and no slow step can look stalled while it computes.

**Open.** A process that polls for the writer lock uses CPU time, so it waits for as long as a stalled local command holds that lock. A job whose read blocks is still refused only after twelve progress timeouts.

**Test.** `test_site_whose_process_stalls_fails_by_name`.
