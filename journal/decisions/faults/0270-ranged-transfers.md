# Ranged transfers and what a fault is charged

**Problem.** With 84% of the rows in one remote region, a link cut for 0.2 s every second or two refused 17 of 23 jobs at
their byte budget. A reply of megabytes started again after each cut, and was charged its estimated size.

**Decision.** `prepare` returns the size and a first range, and `read` and `write` move the rest. An unanswered call is
charged its reservation only until a later reply of the same session, which revokes that call and reports the relay's
own counts. `docs/protocol.md` has the rules.

## How many connections

| Option | Outcome |
|---|---|
| Four ranges of 256 KiB | Rejected by arithmetic. Between two cuts, handshakes leave 0.3 s, or 750 kB at 20 Mbit/s, so no range may finish. CUBIC at 0.5% loss and 150 ms carries about 170 kB/s a connection |
| The link's rate over the best single connection's rate | Not built. One message that fits the congestion window makes a connection look as fast as the link, and the estimate never recovers |
| A window of twice the bandwidth-delay product, over up to 24 connections | Chosen. One rule serves loss, cuts and slow links. Its ranges of about 30 kB cost about 0.8% in headers |

On four virtual machines of 8 cores, with 20 Mbit/s, 150 ms, 0.5% loss and a 1,500-byte MTU, a job with k = 1,000 on 4 million
rows took 12.5, 13.5 and 14.5 s with CUBIC, and 11.2, 12.3 and 12.5 s with BBR. Three connections had taken 2.6 times as long
with CUBIC. A trace without loss showed 2.1 MB/s from the first byte of the coreset to the last, of a possible 2.4.

| Observation, with BBR and no loss | Response |
|---|---|
| Sending everything above 32 KiB in ranges took 12.2 and 13.7 s, against 10.1 and 10.2 s | The limit follows the rate of one connection |
| Ranges took 500 ms instead of the intended 300 | Rate samples use the mean duration. No gain in job time showed above the noise |
| `seed` took 0.9 s on new connections, and up to 2.3 s on those of an earlier download | Ranges have their own connections. The gain was not measured |

## What a relay may spend without an estimate

A grant costs a round trip if it is too small, and is lost with the relay if it is too large. Steps no longer say what they
need, so the first request of each kind gets a tenth of the budget, and later ones twice what the last one used.

The simulation's job on 8,000 rows must survive 300 cuts, 40 coordinator crashes and 20 relay crashes at their worst moments.

| Variant | Result |
|---|---|
| Every `prepare` reserves a full first range | 192 cuts and 11 coordinator crashes: reservations added up while no reply arrived |
| A 4 KiB first range until the relay has reported | 300 and 40 |
| The grant halves with each lost session | 12 relay crashes in the download |
| After a denial, grant the largest denied call rather than their sum | 16 |
| A site call that does not fit tries a quarter of its bound; quantized rows use a sixth of theirs | 20 |

A paused relay was charged 3.6 MB between regions where 0.66 MB had crossed. Limiting the first range to 1/192 of the budget
made that 1.3 MB.

With a cut every second, the simulated job on 60,000 rows is now charged 0.96 MB where 0.90 MB crossed, against 0.64 MB
without faults.

**Not solved.** A restarted relay needs its whole reservoir for refinement, so it fetches all of it again.
