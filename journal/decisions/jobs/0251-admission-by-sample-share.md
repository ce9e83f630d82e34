# Admission and estimates follow a region's share of the sample

## Problem

Admission took a region's share of the rows for its share of the sample, but sampling follows cost: one relay received 98%
where 25% was assumed. On the new job, the old formulas also gave 33 to 73% of the measured memory, and 1.1 to 1.6 times the
bytes between regions.

## Options

| Option | Outcome |
|---|---|
| Assume that one relay gets everything | Not built. k = 5,000 with d = 1,536 would need 62 GiB, and be refused |
| Predict shares from stored column moments | Not built. They give the cost around the mean, not around k centers |
| Admit again after the count step, which knows each region's sample size | Chosen. It costs no round trip and no write. A job waits only for jobs that already have their memory, so none deadlock |

`estimate` contacts no site, so it takes the shares and the coreset's size from the newest similar job.

## Measurements

One run each, on four shared cores with four threads per process. Memory is the peak resident size in MiB. The factors in
`budget.cc` were fitted to 14 runs with d from 32 to 1,536 and k from 50 to 2,000. The `embeddings` shapes below were not
among them. Each cell is estimate / measurement.

| Data, d, k | MB between regions | MB on all links | Relay | Coordinator |
|---|---|---|---|---|
| `embeddings`, 96, 800 | 16.3 / 17.3 | 170 / 160 | 320 / 287 | 352 / 317 |
| `embeddings`, 384, 400 | 26.8 / 25.5 | 242 / 233 | 465 / 414 | 447 / 425 |
| `embeddings`, 1,024, 150 | 25.2 / 21.6 | 227 / 217 | 516 / 448 | 578 / 516 |
| `nightly`, 256, 300, no earlier job | 13.6 / 6.8 | 127 / 87 | 283 / 193 | 311 / 193 |
| The same, after that job | 7.7 / 6.8 | 93 / 87 | 248 / 193 | 311 / 193 |

With the reservoir's shares alone, the last row gave 11.0 MB: outliers absorb more of the coreset than of the reservoir. A
first fit without a term for the codec's buffers was 12% below a relay's memory at d = 1,536.

The time's factors come from CPU seconds by role. The total assumes eight cores per relay, and was not compared with such a
cluster. With all processes on four cores, jobs took 1.0 to 2.5 times an estimate with 24 instead of 30 round trips.
