# Telling a stalled node from a slow one

**Problem.** Failover from a paused relay took two timeouts of 10 s, while two quick resets on a cut link caused one at once.
A site that hung in a read sent heartbeats forever, and a slow site set the job's time even if it had a replica.

| Option | Outcome |
|---|---|
| A progress timeout of 2 s | Rejected: retransmission or a queue can silence a connection that long, and each false alarm fetches a reservoir again |
| Ping the relay, then its standby over the same link | Chosen. A slow or cut link affects both. A paused relay adds 4.2 s to a simulated job |
| One progress counter per request | Rejected: a repeated request waits for the lock of the first, and would look stalled |
| One per job at each node, advanced by every parallel loop | Chosen. A relay also counts its sites' heartbeats, so that the site is named and not the relay |
| Hedge after a fixed delay, or by the step's median so far | Rejected: a round that is slow at every site would double the load of all |
| Hedge by the calls that started at about the same time | Chosen. A paused site adds 0.52 s in `pin` and 0.64 s in `coreset` to a simulated job |

After a simulated power loss, open calls to the relay's old process waited for their timeout although the new one was
answering: three restarts added 22 s. A new session now cancels them, and they add 2.3 s.
