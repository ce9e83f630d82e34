# 0121: The session exemption, and the accuracy check's fallbacks

## The session exemption

A relay has no disk. After a restart it cannot know that a job was released, so a former leader's request creates a
session. The exemption for this (0065) skipped all sessions of the node, at sites too, and began when such a call started,
whether or not it arrived.

| Option | Outcome |
|---|---|
| Store releases or the epoch at the relay | Rejected: a disk for the one stateless role, to free a session an hour earlier |
| Drop the session when a site rejects its epoch | Not built: a request that calls no site would still need the exemption |
| Exempt one job at one relay, and check the expiry | Chosen |

A session may now remain only if an earlier process of that relay served the job's release, and the current one has seen
the job only in lower epochs. It must be gone after an hour. A planted defect, a relay that ignores releases after the
first epoch, fails 24 of 50 seeds. The expiry has unit tests, and a job that is blocked for 61 minutes loses its sessions
in another region and still gives the same digest.

Every seed now ends by deleting its jobs under a new set of faults.

## The fallbacks

No test had made the check miss. The simulated network now alters the final moments: four times the weight at a quarter of
the mean cost makes only the calibrated coreset miss, and a wrong anchor cost makes both miss. The services have no switch
for this. Both fallbacks worked as written, also under faults.

The second sample was measured before it was tested. A temporary build evaluated all four candidates in 342 jobs: 53 kinds
of data, k from 1 to 100, d from 8 to 512, ε from 0.02 to 0.5, and six further seeds of the cases with the largest errors.
Errors are fractions of the limit ε/2, at commit 4b24a30.

| Candidate | Median | Largest |
|---|---|---|
| One sample, calibrated | 0.03 | 0.72 |
| One sample | 0.05 | 0.82 |
| Two samples, calibrated | 0.03 | 0.73 |
| Two samples | 0.06 | 0.90 |

The 20 largest errors were the same on every seed, so they are bias, and the second sample changed them by a median factor
of 1.01. It helped where sampling noise dominates, at k = 1, but there the error was at most 0.2. It fitted the budget in
61% of the jobs. The guess that it never fits was wrong; it is useless where it does. It was removed. Dropping the
calibration costs no bytes and lowered the error in 18% of the jobs, so it stays.

Blob keys still read `part/0/REGION/PART`, because they are part of the digest.

## 20,000 seeds

Seeds 0 to 9,999 and 200,000 to 209,999, the second half new, with the sample sizes of algorithm version 2.

The first run failed one seed, 202381, with a refusal and no wrong result. The job's relay was cut off from its only site.
Each of eight probes of the standby met another fault, and the job returned to the cut-off relay every time, although the
site had answered the standby in four of them. A relay now reports that a blocking site has answered it, and the job stays
there. Alternating between the relays was not built: it would fetch the reservoir again after half of all long
site outages.

The second run, which included 10458 and 18666, had no violation. Neither had 500 further seeds with each altered moment.

| Count | |
|---|---|
| 264,918 | Faults |
| 23,053 | Done jobs, all identical to the fault-free run; the largest used 37% of its budget |
| 3,048 and 1,511 | Cancelled jobs, and jobs refused for a lost site |
| 13,373 | Quantized, calibrated coresets |
| 5,998 | Seeds with modulo-coded reservoirs |
| 2 | Exempt sessions, both of which expired |

These budgets are too loose to be reached, so `RepeatedFaultsTest` exhausts them. By gcov, 96 seeds run every line of the
relay but one. They do not reach warm starts, the thinning of undecodable rows, or over-relaxed refinement rounds.
