# Data and center sets that nothing was tuned on

## Problem

The sample sizes had been set on the harness's own kinds, at k = 24 and 4,000 rows per center, with a margin of 2 to 8%.

## What was tried

About 2,500 jobs with new seeds, on 286 kinds and variants of data. Errors are at ε = 0.05 on commit
`4b24a30`, unless stated.

| Data | Symptom | Cause |
|---|---|---|
| 19 kinds of application data, k = 24 | None: 1.9 to 4.7%. At k = 100, binary features 5.0% and a manifold 5.2% | |
| 2 to 6 one-hot fields, plain or rotated, d = 40 to 100 | Up to **+6.6%** | Quantization |
| Sums of 2 to 8 token vectors, d = 64 to 256 | Up to **+5.6%** | Quantization; the cells look nearly isotropic |
| A sphere of rank 8 to 16 | **+5.2%**, and +5.8% at k = 100 | Sampling, plus quantization at the finest ordinary tier |
| 50 distinct rows per center | **+5.2%** | Merged duplicates share one quantization error |
| Three regions with half of the rows and 1% of the cost | **−5.7%**, and −6.7% at k = 100 | Nearly all the cost is in one region, as in the case of a single region (−7.1%) |
| 2 to 5 dimensions without clusters, ε = 0.1 | Cost ratio up to **1.016**, in 5 of 207 jobs | The coreset was at its minimum size |
| One-hot rows with zeros of both signs, k above the distinct rows | **Refused** | Rows were merged by their bits |
| Five fill values of 1e37 | Done, with a cost ratio of **1.12 to 1.19** | The other rows' squares underflowed after scaling |
| Unix times over one day, k = 100 and 200 | Lloyd gain of **3% and 13%** | Centers are float32 |

The first four causes were told apart by replacing each coreset row with its nearest true row, at the same weight. That
took 6.5% to 3.7% on three one-hot fields, 5.2% to 4.0% on token sums, 5.1% to 4.1% on the sphere, and 5.0% to 1.1% on duplicates.

Wrong guesses: cheap cells that attract samples (4.7%), many zero rows at the mean (2.5 to 4.3%), 32 regions (3.8 to 4.8%)
and a dominant axis that hides other structure all held at k = 24.

## Tied centers

After the retuning, eight one-hot fields at ε = 0.02 gave −3.8%, and the error vanished on the true rows. We had assumed
that unbiased noise changes a cost only in second order. That fails where many centers are equally far from a row: the
noisy row takes the center that its noise points to. If the centers are the mean plus one radius in directions in which the
data is constant, all rows are tied, and the error is −σ·E[maximum of k normals], where σ² is the noise's variance in one
direction over the mean cost.

| Data, without any ascent | k | ε | Error |
|---|---|---|---|
| 16 constant columns of 64 | 20 | 0.01 | −2.3% |
| Rank 32 in 64 dimensions | 20 | 0.02 | −2.4% |
| 6 constant columns of 256 | 24 | 0.05 | −4.0% |
| 16 constant columns of 512 | 300 | 0.05 | −4.5% |
| 6 constant columns of 256 | 800 | 0.05 | −1.6% |

The first two are the reservoir's noise, which did not depend on ε. The next two are the coreset's; at larger k the
residual model pays for a basis, and leaves the constant directions without noise. Gradient ascents from ordinary centers
almost never find these sets, so the adversary now constructs them.

## The test of 2³² rows

It had never been run, because it needed about 290 GB of sketches. Its 128 sites now share one copy by hard links, which
leaves 35 GB of per-row state and lets the oracle use the exact rows.
