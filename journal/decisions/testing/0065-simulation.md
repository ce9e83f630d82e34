# 0065: A deterministic simulation of the production services

## Problem

The fault logic had no test. Real processes under random kills run a job in seconds and cannot replay a failure.

## Options

| Option | Outcome |
|---|---|
| Run each task to completion when it starts | Not built: the download would never overlap refinement |
| Threads that pass a baton | Not built: every switch is a kernel wake-up, and mutexes still need handling |
| Own mutex and future types throughout the services | Not built: one plain `std::mutex` added later would deadlock the simulation |
| Fibers, with the linker redirecting three blocking calls | Chosen. The services run unchanged. It depends on two libstdc++ symbol names |

A crashed process's tasks unwind with an exception that no production handler catches. Its successor starts on a copy of
the disk, so the unwinding cannot affect it. Fault points are drawn by kind first, so a commit is hit as often as a call.
Fault-free results are cached per workload. `limit_message_rows_for_testing` gives 5,000-row jobs several pages and parts.

## Result

Seeds 0 to 19,999 at commit 9c954dd, on 8 cores in about 4 minutes: no violation.

| Count | |
|---|---|
| 206,299 | Faults |
| 22,902 | Done jobs, all identical to the fault-free run; the largest used 70% of its budget |
| 3,063 and 1,572 | Cancelled jobs, and jobs refused for a lost site |
| 9,296 | Seeds that called a standby relay |
| 9,554 | Seeds in which refinement overlapped a download |

Three earlier runs of 20,000 failed 3, 3 and 25 seeds; 0066 has the fixes. No seed ever gave a wrong result. Two changes
were to the simulation instead of the system:

- A relay that restarts after a release cannot know that a former leader's request is stale, and keeps an empty session
  for an hour. Exactly that case is exempt from the session check.
- The network let every attempt to a paused or partitioned node send its request, so each was charged a lost reply and two
  seeds ran out of budget. The transport closes its pooled connections after a failure, and the model now does too.

## Planted defects, in the first 300 seeds

| Defect | Failing seeds |
|---|---|
| Reservations are not stored | 91 |
| Stored parts are fetched again | 37 |
| A lost call's site limit is not charged | 3 |
| A site that restarts after the count samples differently | 1 |
| A pin may follow its release | 0; 3 of 1,000 had found it before the fix |

## Not modeled

The transport's silent resend on a stale connection, which hid lost bytes until a test with real processes found it;
preemption between fault points; SQLite's own writes; the second sample after a failed accuracy check.
