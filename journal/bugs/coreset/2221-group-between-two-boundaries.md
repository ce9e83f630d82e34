# A group between two boundaries

## Search

The adversary of `bench/evaluate`, with 60 steps, and ascents from centers fitted to the newest, the oldest and the last expired day ran on nights 7, 14 and 28 of chains with
inherited plans: stationary and drifting embeddings on 4 and 16 regions, transient and daily outliers, small distant groups, changing shares of tight groups, log-normal rows, cosine distance and
image patches, at k = 32. The worst error was 0.77 ε. On a chain whose centers had moved by 0.53% of the cost since the last labeling, it was 0.75 ε, against 0.68 ε on the first night.

## Problem

A job kept the earlier clusters while the centers were near theirs, and took the centers' moves for the shifts that calibration applies. But a tight group can lie between the earlier and
the current boundary. It is then in one cluster of the coreset and in another of the reservoirs, and calibration shifts both by the group's effect on their means. A center set
turns shifts that cost a share s into an error of up to about √s. A group that arrived there with 4, 7 and 8.5% of a cluster's weight gave errors of 5.2, 8.7 and 10.0% at ε = 0.05 and k = 4, while the moves
were a quarter of their limit. A grid over two centers' positions found them.

## Fix

Unless the coreset was labeled with the last round's own centers, the job measures the shifts. Each cluster may have four times its sampling error. If the rest exceeds ε²/4 of the cost, it labels all rows with
those centers. The errors above are then at most 0.4%. On `nightly` at k = 600 the rest is at most 0.017% against a limit of 0.0625%, and on `embeddings` below 0.001%.

Leaving such clusters uncalibrated would need no decoding, but would also drop the corrections that stale anchor factors need. Not built.

The test is `test_coreset_holds_epsilon_if_a_new_group_lies_between_the_earlier_and_the_current_boundary`, whose error was 8.3%.
