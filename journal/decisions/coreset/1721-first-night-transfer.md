# The first night's transfer

## Problem

On an idle 32-core AVX2 host, a first night of `nightly` took 35.4 s against a target of 26 s. The coreset step began at 10.0 s
and took 24.3 s for a mean of 48.5 MB per link, which looked like 80% of the link rate. But the busiest link carries 53 MB,
or 21.2 s, and refinement uses about 0.6 s more. So about 2.5 s were idle.

## Method

The coordinator logged the start, end, handshake time and size of each call to a relay, at k = 5,000 with 25 million rows and 100 sites.
A link's idle time is the step's duration less its bytes at 20 Mbit/s. There is one run per change, on a 32-core AVX-512 host at a
load average of 60 to 200, so only the calls' order, sizes and handshakes are reliable. No job time was measured on an idle host.

## Changes

| Defect | Before | After |
|---|---|---|
| `FleetMonitor` wraps the coordinator's transport, and did not forward `count_idle_connections`. No job opened connections ahead of need | The step's first four calls and most of its first 24 ranges waited 0.31 s for a handshake. The links reached their rate after 2.5 s, and idled for 3.3, 2.0 and 3.4 s | The first calls need no handshake. The full rate after 1.5 s; idle for 1.5, 1.3 and 1.3 s. Some of that difference is load |
| The anchors, 1.27 of the header's 1.30 MB, waited for the row model, which takes 0.7 s or more | The link carried only the totals meanwhile | They are a concurrent request, and arrive during the training: 0.5 s of link time |
| Batches 2 to 8 start together, and the window served them in the order in which their threads ran | In two runs, batches 0 to 3 were complete 1.5 and 3.0 s later than in order, and batches 0 to 5 of 18 were 4.4 s later in both | In order. This advances the solver, not the transfer; on the idle host, solving and refinement had ended only 0.3 s before the transfer |

None of them changes a result.

## The sample step

Samples of the four relays over a whole first night at the full size, of about 110 CPU s with AVX-512:

| | CPU s |
|---|---|
| int8 scans and listed estimates: the pilot's iterations, the slices' labels, refinement | 29 |
| Training and applying the row model | about 13 |
| Modulo decoding | 5 |
| Zeroing new pages | 6 |
| Scheduling, including TBB's spinning | about 7 |

In one relay, the pilot took about 6 CPU s and the slices 9. No stage dominates, spinning is a small share, and slices are not synced.
The subspace scan takes most of the search time, so the neighbor lists miss many rows. Whether better hints would prevent that was not tested; they
may depend only on the plan, since a later night must rebuild the same slice. The step was left as it is.

## Open

- The links still idle through the sample step, which is the remaining 6 s. The rate, the anchors' mean costs and the row model
  would have to come from the pilot, and the first parts would then hold only the first slices, whereas the solver needs a range of every slice.
- The busiest link has 9% more bytes than the mean, or 1.8 s. One rate serves all regions.
