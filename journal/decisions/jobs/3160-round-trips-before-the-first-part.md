# The round trips before an ordinary night's first part

## Problem

The solver waits for the new day's parts: 1.7 MB a region, or 0.7 s of a link. On `nightly` with 800 sites they arrived 3.1 s after the submission. Time stamps
around every call and transaction showed where the rest went:

| Seconds after the submission | Work |
|---|---|
| 0 to 0.08 | Selecting the versions, on one core. The submission itself had done the same for 0.08 s |
| 0.08 to 0.25 | The log's commit: one round trip |
| 0.25 to 0.47 | `pin`: one round trip |
| 0.47 to 0.56 | Loading the plan and dividing the slices |
| 0.56 to 1.64 | `sample`. At a relay: 0.05 s to open the stored slices, 0.4 s for the sites, 0.04 s for the anchors' tables, 0.1 s for the rows, 0.13 s for the forecast, one after the other |
| 1.67 to 1.84 | A round trip for the hashes of cached parts, which only a restarted relay needs |
| 1.84 to 2.46 | The first request for parts. Four batches shared the sites, so the link was idle for 0.2 s |
| 2.46 to 3.12 | The other parts |

Each write to the job store took 1 to 3 ms, and a job's end took 0.08 s from `store` to `done`. Neither was changed.

## Changes

The host ran other work at a load of 50 before and 140 to 220 after, so the times understate the gains, and none of them is from an idle host. Results are the same.

| Change | Before | After |
|---|---|---|
| The holders are asked while the pin commits, and the selection is parallel | Queued after 0.47 s | 0.35 to 0.42 s, once 0.56 |
| A site keeps the last plan's decoded seeds and pivot lists | Sites: 17 to 20 CPU s | 11 to 17 |
| The first batches are requested with `sample`, and the relay encodes them in order | First batches 0.83 to 0.95 s after `sample`, with the hashes' round trip | 0.14 to 0.41 s, without it |
| The same at the local relay | Its first batch 0.57 to 0.82 s after `sample` | 0.06 to 0.08 s |
| All, with the relay's tables built while the sites work | Last part after 3.1 s, in one run | 2.4 to 2.5 s; 2.7 to 3.2 without the local prefetch |

The relay's overlap of its own stages was not measured by itself.

### The prefetch

A prefetch is one call without retries, and the real request adopts its reply. A full request would have had to be cancelled under a stale plan, which turns the byte count into an upper bound. It also
must not collect the reservoir itself: five requests would then wait for a paused site one after the other, and delay its report. So the relay holds it until the `sample` request has the reservoir.

Under a stale plan, a relay whose own sample fitted sends up to eight first ranges in vain, about 1 MB on `nightly`, and the new plan waits for them.

### What failed

Once `pin` no longer followed the commit, it could be the first call to a relay that had just been killed. Such a call is charged its whole limit, and a test saw 18 MB of site bytes instead of 1. A pin now reserves only what its calls need.

## What stands in the way

- The totals need the cell factors of all regions, so they arrive 0.3 s after `sample`. The solver waits for them.
- `sample` still follows `pin`. Starting it earlier would save 0.3 s, but the relays would store rows of a job that no purge can find yet, before its memory is admitted.
- A restarted relay lacks the hashes of the day that leaves the window, until that day is one that it has sent. Its prefetches are then empty, and its parts are requested after `sample`.
- A relay asks for `totals` only after its last site has answered `measure`, and likewise for the headers and the rows.
