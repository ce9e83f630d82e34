# Recovery by log and replay

## Problem

Any of 800 sites, four relays and the coordinator can lose its memory in any step. A recovery path per step and role would
have been about twenty paths, most of them rarely run.

## Options

| Option | Verdict |
|---|---|
| A state machine per step, each with its own resend message | Rejected on paper: the count of paths above |
| Every request carries all of its context | Rejected by arithmetic: 165 kB of seeds and 1 MB of centers in each of about 100 requests per thin link |
| An append-only log per job, named by length and digest | Chosen |

A node that lacks entries replies with its log size, and that one reply is the whole recovery protocol. The coordinator has
no state machine either. It is a straight-line function whose remote calls are memoized in the job store, so a restart
replays it. The price is that a restarted coordinator repeats the solver (1 to 3 s at k = 5,000).

Calls block, and tasks are threads behind a `Runtime`. Callbacks would have suited the simulation better, but made the
protocol unreadable.

## What went wrong

The log and the slots held: no simulated or real fault gave a wrong result. The byte accounting around them did not. As
first written, 185 of 1,000 simulated seeds failed, mostly by exhausting the budget (0065, 0066).

Reserving a worst-case bound per reply was the first plan. A part that might hold only exact rows needed 25 MB, and one
failed call would have been charged that. A reply now states its size when it exceeds the reservation, and the caller asks
again.
