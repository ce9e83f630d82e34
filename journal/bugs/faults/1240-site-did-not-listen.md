# Not reproduced: a site did not listen after a restore

**Found by** an independent test, in 3 of about 240 restores. Its logs were not found, so the cause is not proven.

| Experiment | Result |
|---|---|
| 906 restores of four concurrent local clusters on a loaded host, each restarting every node | No failure; the slowest took 0.59 s |
| 900 port reservations, made as a local cluster makes them | 900 distinct ports |
| A site with a port from `bind(0)` is stopped, and a connection gets that port as its source | The site exits with 1: `cannot bind 127.0.0.1:41087: Address already in use` |

**Likely cause.** Some of the independent tests' harnesses choose a port with `bind(0)` and release it. It is in the ephemeral range, so
any connection on the host can take it while the node is stopped. A local cluster keeps its ports bound, and the manual and the
tests' deployments use ports from 7400.

**Change.** None.
