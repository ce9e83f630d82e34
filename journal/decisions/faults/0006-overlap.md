# Keeping the thin links full

Single runs on a loaded host with 20 Mbit/s and 150 ms links, so only differences of a round trip or more mean anything.

| Observation | Change | Effect by itself |
|---|---|---|
| Downloads started with two round trips of TCP and TLS | Open the connections during seeding | `demo`: coreset step 0.52 s to 0.22 s |
| Those calls took the one open connection from the first seeding round | Start them 30 ms later, and call every region in every round | `demo`: seed step 0.68 s to 0.48 s |
| With few, equal parts the solver's part arrived last | Size the solver's parts separately, and let the first three grow | k = 500: the solver starts 0.9 s before the transfer ends, not after |
| The coreset was assigned after the last refinement round | Assign during that round | k = 500: a gap of 0.29 s to none |
| On 8 cores the coordinator idled during refinement, then decoded for 3.6 s | Decode during refinement | Not measured alone |

Together with 0003's larger first batch, `demo` went from 2.52 s to 1.98 s.

Connections that share a link equally finish equal parts at the same moment, and then all wait a round trip. Growing first
parts offset them for the rest of the transfer.

## What remains

The links are idle until the first part leaves, about 40% of `nightly`. Sampling and assigning a first quarter of the reservoir
ahead of the rest would start them an estimated 1.4 s earlier on 32 cores with VNNI. It was not built: it needs a second set of
cell weights and merges across the two samples.

On a host with only AVX2 the job is bound by the nearest-center kernels instead of the links.

## A side effect on the budget

A failed call is charged its whole reservation, and parts became larger. In a later run of 20,000 simulated seeds, two small
jobs (seeds 10458 and 18666) were refused at their cross-region budget after about ten faults. The allowance per region is
now 4 MiB instead of 2. Both seeds and the default 300 pass; the 20,000 were not completed again.
