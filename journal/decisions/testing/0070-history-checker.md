# A black-box history checker

## Problem

The unit tests and the simulation share their assumptions with the code. The promises needed a check that was written
from the manual alone and that sees only what a client sees. [docs/testing.md](../../../docs/testing.md) lists its rules.

## Decisions

- **The oracle is a second cluster.** A job is a pure function of its inputs, so the check replays each version list on a
  new cluster without faults and compares the three arrays. `rerun` on the faulty cluster would share its stores and their
  damage. A planted double count and a dropped site, each with a forged report and rescaled weights, pass the weight and
  version rules; the comparison finds them.
- **Histories hold digests, not arrays.** The cost rule uses the reference's arrays once the digests match.
- **One ingest client per site, which also runs the disk faults.** The expected chain of versions is then a list, and no
  search for a linearization is needed. The price: two different ingests never race at one site.
- **Refusals need a cause.** Otherwise a service that refuses every job passes. Most jobs have a timeout longer than any
  outage, and must end as done unless rows were damaged or a disk's loss was accepted.
- **Bytes are metered one job at a time.** The emulator counts per link, and in a sum over concurrent jobs one job's upper
  bound would hide another's undercount.

## Defects found

| Defect at b178551 | Symptom |
|---|---|
| A rerun of a version that `site-accept` gave up was never refused | It stayed in `pinning`, blocked for 113 s with a timeout of 60 s |
| The site timeout began again at each restart of the coordinator | Blocked jobs held every slot for over 300 s; a 100 KB job was charged 24 MB |

Both are fixed and have tests. No run showed a wrong result, a lost job or a lost ingest.

## Results at a7d970e

| Run | Jobs (done) | Faults | Compared with a fault-free run | Largest cost error | Violations |
|---|---|---|---|---|---|
| `--seed 1`, SQLite | 200 (138) | 850 | 129 | 0.42% | 0 |
| `--seed 4`, PostgreSQL; no final audit, see below | 200 (136) | 1,207 | 130 | 0.56% | 0 in the rules that ran |
| `--seed 3 --client-count 1`, metered | 30 (28) | 592 | 28 | 0.27% | 1, a wrong rule; see below |
| 20 machines, PostgreSQL | 165 (144) | 13 | 126 | 0.53% | 0 |

The other done jobs are reruns, which are compared with their originals. About half of the done jobs sampled their rows.
On one host, faults began during every step, but only once a run in each of `check` and `store`, which take milliseconds.
No done job used more than 18% of its budget. The cost rule tries ordinary center sets, not the adversary's.

A standby took over in at most 5.2 s after 43 kills and 6.0 s after 58 pauses (median 5.0 s), on a host with a load average
of 50 to 80 on 32 cores.

The 20 machines had one core each: four regions with two relays and two sites, two coordinators, the database and the job
clients. Links had 3 Mbit/s and 80 or 150 ms, one with 1% loss and one with reordering and duplication. The faults were
power loss (all sites at once, a site, a relay, the leader, the database), four one-way partitions, a paused leader, and the
destruction of a relay's and of the leader's machine. Every machine lost power before the audit. The five takeovers took 4.3
to 5.4 s. Two jobs with a timeout of 1 s were refused, and 19 were cancelled by their clients.

## Mistakes

- Two fault drivers with a mean pause of 2 s gave a run of 15 jobs only four faults. There are now
  three drivers with half the pause.
- The sketch fault raised an exception on a file that an earlier fault had truncated to nothing. That ended the PostgreSQL
  run above after its last job and before its audit. Shorter PostgreSQL runs and the run on 20 machines had theirs.
- The metered run reported one job 15,770 bytes below the emulator, 7,173 of them between regions. Its coordinator was killed
  just after the commit, and the new one released the job at once, before the emulator was read. Reports exclude the release,
  but the rule expected it no sooner than after two seconds, as the manual said. Repeating the case in isolation gave an exact
  count at the commit, and a release of 7,169 to 7,173 bytes between regions. The rule's allowance for the release now also
  applies when a restart falls between the commit and the reading; the recorded history passes it.
- A first run on 20 machines, with 751 jobs, was never checked: the job clients' histories were not copied before the
  machines were released. It counts for nothing.
