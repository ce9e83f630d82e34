# 0066: Retries that stay within the budget

## Problem

The first 1,000 simulated seeds gave no wrong result, but 185 broke another invariant (a seed can break several):

| Seeds | Violation | Cause |
|---|---|---|
| 96 | A session outlived its job | A late request arrived after the release |
| 3 | A pin outlived its job | The same |
| 45 | Refused at the byte budget | See below |
| 39 | Refused at the timeout | No failover from a relay that cannot reach its sites |
| 4 | Reported bytes below the real ones | A lost reply was charged only after the first of several failures |

Reading the code showed why the budget ran out. A site's error reply (old or full disk) was charged as a lost reply of
the maximum size, five times a second. Each restart and each concurrent call reserved a region's reservoir again. Replies
that arrived out of order could switch the ledger back to a dead session and count it twice. Also, the timeout ran from
the start of a call, so one reset after a long healthy transfer refused the job at once.

## Decision

- The allowance is a limit on a relay session's cumulative bytes, so repeated calls share it. A call to an unknown session
  gets none, except the first pin, where asking first would cost every job a round trip.
- The transport reports whether a request was unsent, sent or answered. Only the second can lose a reply.
- An attempt that costs bytes is repeated after an eighth of the outage so far: about 55 attempts in 300 s instead of 1,500,
  by arithmetic. A fixed cap of a few seconds would still be linear in the timeout.
- The relay reports its largest denied call, and the ledger grants at least that or stops the job. This replaces a guess
  from two equal denials, which equal pages could trigger. A demand waits for other calls' reservations first.
- Nodes remember a release for an hour.
- A blocked job probes the other relays and returns if they are blocked too. Each site's blocked time is stored: with real
  processes, a coordinator that restarted more often than the timeout had kept a job for ever.

These went in together, so their separate gains were not measured. The same kind of seeds then passed 4,600 of 4,600.

## What further seeds found in the new code

| Defect | Fix |
|---|---|
| The ledger's headroom could take the reported total above the budget | It is inside the budget check |
| A denied call left its dead site out of the report, which restarted its timeout | It is reported as failing |
| A refusal named only the sites of the current relay | It lists those of all relays |
| A duplicated request spent bytes after its original was answered | A session serves each `call_id` once |
| A probe ended at a denial, before the standby had tried | It continues |
| The first fix for that skipped every probe during a denial, and a dead site's call kept the others denied for ever (25 of 20,000) | The limit grows with each denial |
| A connection warm-up's payload cleared the limit of a lost sample call | `deliver` settles nothing |
| A background download's error was reported as "cancelled" | The first failure is rethrown |

## Limits

Small jobs have loose budgets, so 240 seeds also ran on 400,000 × 256 rows at ε = 0.02, where the reservoir dominates. Done
jobs used up to 91% of the budget. Two were refused at it: one lost its only region's relay twice while sampling, and one
had five coordinator crashes during the download. Granting the sample's limit in instalments would halve the first cost,
but add round trips to every job.
