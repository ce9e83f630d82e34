# Weighted solver

## Problem

The job's centers must be within 1.01 of greedy k-means++ and 25 Lloyd iterations on all rows, although the solver sees
only about 100 rows per center. Sequential greedy k-means++ is also too slow: scikit-learn's takes 32 CPU seconds for
60,000 x 256 rows and k = 1,000.

## Design

1. **Batched greedy seeding.** A round draws two candidates per new center, scans all rows against them once, and
   selects by exact lazy greedy on the recorded improvements. It costs about two full scans in all.
2. **Relocation rounds.** Each cluster gets a split gain from three short 2-means runs, and a removal loss from moving
   its rows to their second centers. The best splits are paired with the cheapest removals.
3. **Lloyd iterations** between the rounds, over-relaxed, on `NearestCenterTracker::update`.

## Each change by itself

The solver ran on a sensitivity sample of 100 rows per center, followed by six Lloyd iterations on all rows. The table
gives the cost over one run of scikit-learn's greedy k-means++ and 25 Lloyd iterations on all rows (130,000 rows and
k = 100; Fashion-MNIST 60,000 and k = 50), for one seed, with three candidates per center.

| Variant | Outliers | Overlap | Patches | Fashion | d = 1 | d = 2 | Sparse | Timestamp |
|---|---|---|---|---|---|---|---|---|
| Seeding and 25 Lloyd iterations | 1.0510 | 1.0030 | 1.0048 | 1.0046 | 1.0225 | 1.0061 | 0.9729 | 1.0170 |
| 10 relocation rounds, gain > loss | 0.9436 | 0.9979 | 1.0013 | 1.0011 | 1.0081 | 1.0042 | 0.9545 | 0.9967 |
| Those, over-relaxed by 0.7 | 0.9436 | 0.9980 | 1.0015 | 1.0009 | 1.0078 | 1.0045 | 0.9516 | 0.9964 |
| Those, loss factor rising from 0.3 | 0.9449 | 0.9962 | 0.9988 | 1.0013 | 0.9890 | 1.0082 | 0.9575 | 1.0023 |
| Both | 0.9444 | 0.9959 | 1.0002 | 0.9982 | 0.9851 | 0.9965 | 0.9496 | 0.9927 |
| Both, 5 rounds | 0.9450 | 0.9966 | 0.9986 | 0.9998 | 0.9868 | 1.0016 | 0.9586 | 1.0018 |

Relocation gives most of the gain. Over-relaxation gains nothing alone, against the guess; it helps in few dimensions
once the early rounds accept relocations that appear to lose. Two candidates per center gave the same costs as three.

With the final settings, the worst ratio of three seeds on twelve kinds of data was 1.0019, on unclustered data, where
no variant went below 1.0018. On all rows, with k = 1,000 (Fashion-MNIST: 500), the ratios were 0.946 on `nightly`
rows, 0.988 on overlapping clusters, 0.974 on patches and 0.984 on Fashion-MNIST, within 0.001 over three seeds.

## Rough effort

One relocation round was meant to be enough for anchors. On 300 separated clusters with half of the rows in one, it left
up to 3 clusters without a center, and two rounds left 1, because a cluster splits only once per round. Three rounds
left none on five seeds.

## Time

80,000 x 256 rows with k = 5,000 take 1.7 to 2.6 CPU seconds at rough effort. 500,000 x 256 `nightly` rows take 31 CPU
seconds at full effort.
