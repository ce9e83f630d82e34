# 0123: The worst moment to kill a node

`nightly` at 30M rows, k = 1,500 and 240 sites with 12 Mbit/s links, on 6 cores of a loaded host, with `--kill`. These are
single runs after both changes below; the four runs without a fault took 10.3 to 11.3 s (median 10.9). The times include the
restart. All digests were equal.

| Node | Killed in | Job, s | What is repeated |
|---|---|---|---|
| Largest site | `seed`, `count`, start of `sample`, 0.4 s later | 11.2, 11.5, 10.2, 10.1 | Its scan, which is below the noise here |
| Remote relay | `sample` | 10.5 | The fetch |
| | Start of the download | 10.1 | The fetch and the anchors |
| | `refine`, 0.8 and 1.5 s in | 11.4, 11.2 | Those, and every earlier round: `refine` takes 3.7 s instead of 2.1 |
| Coordinator | `sample` | 10.9 | Nothing |
| | `solve` | 12.3 | The parts in transit, and the solver |
| | Start of `refine` | 13.6 | The parts in transit: 10 MB, with three large parts open on each link |
| | End of `refine` | 12.8 | The last parts, decoding and the check |

The worst is 1.25 times the median, with the downtime. Parts do not grow with the job, so their share is smaller at full size.

A site's worst moment follows from the protocol rather than from these times: after its count and before its last sample
request. It must then scan all its rows again while its region waits. Where the scan dominates the job, as at 30 billion
rows, that exceeds 1.25 times by arithmetic. Avoiding it needs each row's cell and cost in a synced file, which every job would
pay for; it was not built.

## Changes

| Waste | Change | Effect by itself |
|---|---|---|
| A restarted coordinator ran the solver again | The first center update is stored | From the restart to the result, late in `refine`: 2.6 s to 1.8 s |
| A failed site was called again only after all others had answered, so its scan followed theirs | It is retried while any first attempt is in progress | Not measurable here; at most the duration of the step |

Retrying while any attempt is in progress would let two silent sites keep each other waiting for ever, and the coordinator
would never learn of them.
