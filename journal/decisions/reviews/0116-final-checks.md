# The checker's last runs, concurrent jobs and a slow site

All runs used the sample sizes of algorithm version 2, merged into the named commit before they reached the main line.

## History checker

| Run | Base | Jobs (done) | Encoded and done (with retries) | Faults | Largest center cost ratio | Violations |
|---|---|---|---|---|---|---|
| One host, seeds 2001 to 2007 | cdd0b24 | 252 (206) | 94 (83) | 768 | 1.007 | 0 |
| 20 machines, seed 2101 | cdd0b24 | 455 (388) | 140 (17) | 15 | 1.001 | 0 |
| One host, seeds 3001 to 3007 | c48f0f4 | 252 (192) | 83 (73) | 719 | 1.001 | 0 |

Seeds that end in 2, 4 and 6 use PostgreSQL, those in 3 and 4 have no disk faults, and those in 7 are metered. c48f0f4
changes the failover between relays, and ran on one host only. No job was refused at its byte budget; the largest share of
a total budget was 50%. On one host a standby took over in at most 5.9 s.

On separate machines only 17 encoded jobs report retried bytes, and no fault began during the `sample` step of one: there
were few faults for so many jobs. On one host, 117 began in that step and 414 in `coreset`. Registered files were on a disk
that the power losses spared.

## Concurrent jobs and a slow site

`docs/performance.md` at commit `9131552` has the table. Four jobs at once took 22.3 s
against 23.5 s in sequence, so concurrency gains almost no throughput on 8 cores, and delays the first result almost
fourfold. Whether cores or links limit it was not separated: four jobs' bytes need about 10 s on the links.

Throttling the largest site to 10% cost nothing measurable, because its share of the work is small at 20 million rows. The
run shows that the result is the same, and says nothing about the time at full size. A pause of 15 s, longer than the
progress timeout, cost 15.1 s and no measurable bytes.
