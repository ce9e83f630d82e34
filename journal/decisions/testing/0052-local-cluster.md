# Local cluster: reserved ports and one supervising thread

## Ports

Concurrent clusters must not take each other's ports, also while a node restarts.

| Option | Outcome |
|---|---|
| Find a free port, close it, pass the number | Races with every other socket on the host |
| Pass a listening socket to the child | No race, but a dead node would still accept connections, which hides "connection refused" from fault tests and needs a start path that deployments do not use |
| Keep a bound socket that never listens | Chosen. The kernel assigns the port to nobody else, and with `SO_REUSEADDR` the node can still bind it |

## Processes

`PR_SET_PDEATHSIG` ends the nodes when the supervisor is killed, including paused ones. The signal follows the death of
the spawning thread, not the process, so one long-lived thread spawns every node. `posix_spawn` cannot set it, hence
`vfork`. Exits arrive through pidfds, so an idle supervisor never wakes.

## Names

Directory names reach the cluster as they are, so a node name is any UTF-8 text, and a local site is `REGION/SITE`. The
name goes into the certificate's `name` attribute, since `commonName` is limited to 64 characters. File names are derived
from it with a checksum suffix.

## Measurements

32 virtual cores shared with compilers (load average about 40), one run each. A first start includes issuing certificates.

| Sites | First start | Reopen | Stop | CPU time of the idle cluster in 2 s | Idle site: anonymous, proportional, resident |
|---|---|---|---|---|---|
| 4 | 0.12 s | 0.09 s | 0.07 s | 0.1 ms | 2.8, 4.3, 19.2 MiB |
| 1,000 | 3.7 s | 3.1 s | 0.4 s | 0.1 ms | 3.5, 3.5, 19.9 MiB |

The resident size is mostly shared library pages, which all sites on a host share. A site frees the parsed configuration
and trims the heap before it idles; a file of 1,000 sites still leaves 0.7 MiB more than a small one.
