# Calibration that follows the change

## Problem

Calibration decoded every coreset row on every night, and compared it with the changed centers. At k = 5,000 that was about half of
the coordinator's time on an ordinary night. On a first night at k = 16,384, its full search took over 80 s after refinement.

## Options for an ordinary night

| Option | Result |
|---|---|
| Relays send their labels | Saves the search but not the decoding, which costs more. Not built |
| Moments per slice | k·d values for each of 28 slices exceed the coreset. Not built |
| Update the total exactly | Impossible: every night changes each anchor's factor, and so every row's weight |
| **Update the total under frozen factors and centers, and bound both errors** | Kept |

The sums keep the factors of the last night that decoded all rows. The change of a factor multiplies the anchor in place of its rows, which needs only
their attributes; cluster weights stay exact. An error δ of the means, as the root of its share of the cost, changes any cost by at most δ.
The job estimates δ, and the cost that the centers' moves have misplaced. If either exceeds ε/8 it decodes all rows, and then keeps the centers that have
moved little, so that their rows need no full search.

| Workload | δ | Misplaced cost | Coordinator's CPU s, all rows / update |
|---|---|---|---|
| `large-k-host` at 1/8, nights 2 to 4 | 0.11 to 0.15% | 0.41% on night 2, then 0.10 and 0.14% | 51.8 / 20.8 and 23.0 |
| `nightly`, k = 2,500, nights 2 to 8 | 0.10 to 0.11% on nights 2 and 3 | 0.05%, rising to 0.31% | 15.5 and 17.0 / 10.3 to 11.3 |
| `nightly`, k = 5,000, nights 2 and 3 | | | 30.4 and 31.7 / 20.2 and 20.0 |

The limit is 0.625%. The 51.8 s include a full search, since all centers differ from a cold job's last partition. The coreset's error on the job's
centers stayed within its standard error of the first night's: −0.15 to −0.19% ± 0.03%, and −0.03 to +0.08% ± 0.13%.

In 30 nights of `embeddings` at k = 300, no night decoded all rows, and that error went from −0.27% to −0.04%. No center set was optimized against such a coreset.

The first version never applied to `nightly`: its outliers' centers move by 2% of the cost every night. Their clusters have only priority rows, which
are decoded anyway, so those clusters now take the night's centers.

The result depends on the parts that leave the window. If one is damaged, the job decodes all rows, and its coreset differs slightly.

### The conversion was wrong, and is removed

The conversion above gave each change of weight its cluster's mean cost. A small, distant group with an anchor of its own has few rows but can hold most of
a cluster's cost. In one case its rows cost 60 times the mean, its factor changed by 6%, and the coreset erred by 6.6% at ε = 0.05 with δ within its limit.
A reduced case erred by −8.1, +1.9, −5.5 and +8.8%. The first guess, anchors far from their rows, was wrong.

| Option | Result |
|---|---|
| A worst-case bound on the converted sums | About 2% for the means and 5 to 8% for the scatter on the second night of `nightly` and `embeddings`: it would never pass |
| **The coreset keeps the frozen factors too** | Kept. The sums are exactly those of the coreset, and only rounding errors accumulate |

Stale factors add sampling error to the shape within a cluster. The job decodes all rows if its own factors differ by more than ε (root mean square over the rows),
or if Σ |change of an anchor's weight| · (the anchor's cost) exceeds ε/8 of the cost. Both compare with the last night that decoded all rows. The first is not a worst-case bound.
At k = 250, the factors differ by 1.8 to 2.2% after one night and 3.2 to 3.7% after three, and the anchors' cost by 0.15 to 0.35%. So all rows are now decoded
about once a week, and the figures for long chains above are those of the removed conversion.

## A first night

The coordinator is idle during refinement. From k = 8,192 on it then finds each row's eight nearest centers in the solver's solution, and afterwards
decodes the rows again and compares them with those. At k = 8,192 and d = 64, calibration ended 0.3 s after refinement, with an error of −0.04% ± 0.03%.
Calibrating to the first round's partition would need no second decoding, but the next night would have to search all rows.
