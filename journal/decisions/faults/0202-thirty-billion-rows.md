# Thirty billion rows, and the last checks

`docs/scale.md` at commit `f3085ca` has the final figures.

## Full links were not enough

The first night took 43 s cached and 56 s cold, although the links were full. Twenty-four BBR connections overflowed a link's
80 ms queue, and single connections backed off for 10 s. The solver waited for its first parts, and refinement for its centers.
The emulated links on one host do not drop packets, so they had not shown this. Ranges now start at 1.5 times the measured rate,
and the window shrinks when every range waits and some wait long: 33.6 s cached and 35.0 s cold. CUBIC was not measured again.

That change had two faults of its own, which the simulation tests found. An outage halves the measured rate repeatedly, so the
delay grew without bound; it now follows the window, which has a minimum. And a delay that threw leaked its range's share of the
window. Afterwards, 16,640 plain seeds and 3,360 seeds of nights passed, at `15c6e12`.

## A new seed broke the cost floor

With seed 7719, two of 585 suite cases had centers 2.2% and 2.8% above the baseline: four and two equal one-hot fields, k = 32.
The optimum gives all centers to one field, and each relocation toward it gains little. Jobs that reached it on four fields, of 18:

| Change | Jobs |
|---|---|
| None: six rounds of perturbation | 9 |
| The best of eight growths from one center | 9 |
| Annealing whatever the boundary share | 9 |
| 24 or 64 rounds | 18 |
| Six rounds, repeated while they gain 0.2% | 17 |
| The same at 0.1% or 0.04%; 0.05% was chosen | 18 |

Repeating adds only six rounds on data where they gain nothing. Jobs with k > 2,048 do not perturb, so their results are unchanged.

## The next seed broke ε

With seed 8831, `ulp_3` had an error of 1.003 ε, and +0.44 ε on the job's own centers. Calibration shrinks residuals by about 1%,
which is 0.03 float32 values there, so rounding undid it. The derivation had assumed that calibration always removes the noise.
Rows in such clusters are now quantized more finely. Errors on the job's centers in units of ε, on 100,000 × 128 rows with k = 12:

| Cluster deviation, in float32 values | 1 | 2 | 3 | 5 | 8 | 16 | 30 | 50 |
|---|---|---|---|---|---|---|---|---|
| Before | 0.02 | 0.15 | 0.30 | 0.34 | 0.21 | 0.02 | −0.01 | −0.02 |
| After | 0.01 | −0.01 | −0.01 | 0.06 | 0.01 | −0.01 | 0.00 | −0.02 |

They send up to 30% more bytes. Calibrating before the rounding was the other option; it needs decoding in float64.

## A report omitted a holder

In one history, `assign` used a replica through one relay and the site's own node through another. The second relay reported no
holder, so the report named only the replica, which had no labels. Relays now report the holders of every replicated site.

## Not fixed

- A relay peaks at 2.2 GiB, above the cap of 2 GiB.
- Ingest and job take 72.5 s together on a cold first night. Ingest includes generating the rows.
- A restarted relay fetches its whole reservoir again.
- The coordinator refused connections above its limit of 512 while 800 sites recorded ingests. They retried and succeeded.
- The labels of the Parquet run were exported, but the script that was to verify them failed.
- A job that repeats `pin` after a coordinator's crash can pin a second version, and keeps both until it is released. One of five
  histories at `2449538` therefore had 12 pins of 10 jobs, and broke the rule `released`. That rule now counts jobs.
