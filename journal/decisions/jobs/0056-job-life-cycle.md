# Job life cycle

## Problem

Clients must never see a state that a crash can take back, a write that reports failure may have committed, and a
deterministic simulation must be able to run the same code.

## Design

`JobLifecycle` starts no thread. `advance_job` performs one stage (pin, compute and commit, or release), and `LeaderTerm`
calls it from a thread per stage. Each transition is a read-modify-write in the store that does nothing to a final state,
so it can be repeated blindly, and cancel races with done in the database rather than in memory. Memory is only a cache of
committed records; a failed write marks it stale.

A job store outage is retried inside `store_blob`. Letting the error end the stage and resuming from checkpoints would be
simpler, but would send again whatever was in flight on the thin links.

## Release traffic and byte counts

The release follows the commit, so the stored report cannot include its bytes, while the link emulator counts them.

| Option | Why not |
|---|---|
| Release before the commit | Adds a round trip, or a dead site's timeout, to every job's time |
| Subtract the release's bytes from the emulator's count | The count would depend on the meter that it is meant to check |
| A job option that skips the release | Only `coreset run` would use it |

Instead the release of a done job starts 2 s later, or at once if a queued job needs the memory. A client that
long-polls reads its counters within milliseconds.

## Row count check

`k` above the row count is refused at submit only if every site has a recorded version. After the store is restored or
recreated, sites have rows that it does not know of, and only pinning can record them again.
