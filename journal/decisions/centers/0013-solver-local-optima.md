# The solver's local optima

Costs are per row, as the mean of four seeds on all rows.

## Nearly equidistant clusters

With 200 clusters and k = 160 (16,000 x 128), greedy k-means++ and Lloyd reached 17.90 to 18.08, and the solver 18.62.

| Variant | 1.25 k clusters | 2 k clusters | Overlap | Patches |
|---|---|---|---|---|
| Before | 18.62 | 50.18 | 5.749 | 10,275 |
| A removal may merge two clusters (Ward's cost) | 18.23 | 49.87 | 5.750 | 10,288 |
| That, and no round accepts losses | 17.85 | 48.62 | 5.761 | 10,323 |
| That merge, with losses accepted only after a round stalls | 17.85 | 48.75 | 5.751 | 10,264 |

The merge was expected to suffice. The other half came from the rounds that accept losses: where every gain is about
equal to every loss, they randomize the solution. They now come last, and the best solution seen is kept. Further rounds
or a faster rise of the loss factor did not help (18.12 to 18.19). On 400,000 `nightly` rows with k = 5,000 the cost rose
by 0.03%, for one seed.

## Rough effort

Three rounds were chosen on five seeds. On 300 seeds of the same data, 74 left a separated cluster without a center. Rounds
now continue while a split gains more than three times the mean cluster cost, and none of the 300 does. On `nightly` rows
the largest gain is 1.8 times the mean, so no round is added.

## Small k

With k = 5 on 12 clusters the solver ended at 54.95, and the best optimum is 53.68. Sixteen starts on subsamples of 4,096
rows found it, but on another data set they found the optimum on only 2 of 6 seeds: the next is 0.4% above, which is less
than a subsample's noise. The starts now run on the weighted means of 256 cells. With 64 starts, 10 rounds and greedy
seeding, 13 of 16 seeds found that optimum; without greedy seeding 15, and with 30 rounds as well, all 16. This applies up
to k = 32, and takes 0.68 CPU seconds instead of 0.18 for 20,000 x 64 rows and k = 20.

## Time

CPU seconds with k = 5,000 on a loaded host, including the kernel of journal 0012:

| Effort | Rows | AVX2, old | AVX2, new | AVX-512, old | AVX-512, new |
|---|---|---|---|---|---|
| Rough, three runs | 85,000 | 6.8 to 7.8 | 4.2 to 5.1 | 2.2 to 2.4 | 2.3 to 2.6 |
| Full | 400,000 | 73.6 | 42.5 | 15.4 and 21.2 | 15.6 and 25.1 |
