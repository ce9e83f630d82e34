# `recluster` kept a poor merge of the source's centers

**Found by** an independent test of accuracy. It is a regression of [0685](0685-recluster-from-source-centers.md).

**Symptom.** On one Gaussian with a falling spectrum, `recluster` from k = 32 to 16 at ε = 0.5 cost 1.017 times the baseline.

**Cause.** k-means on 32 centers can be a poor local optimum for the rows. A solution from scratch had to beat it by a warm start's 0.5%, although it had only
half of the coreset, and no labels needed protection.

**Fix.** Any gain on the held-out rows replaces the merge. The job now costs 1.003. Weak topics are unchanged.

**Test.** `test_recluster_replaces_merged_centers_in_a_poor_local_optimum`.

**Still open.** Of 32 further jobs on such rows, three had cost over 1.01 times one single-machine run, and one still costs 1.015 (k = 24 of 32, ε = 0.5). Half of that coreset
is too small to show the gain. A handicap of 0.5% for the merge did not change it, and letting all merged centers converge gave 1.010. A solution on the whole
coreset gives 1.004 and seems 1.9% better there, but on an isotropic Gaussian it seems 2.1% better and is 1.7% worse.
`test_recluster_replaces_merged_centers_with_few_coreset_rows_per_center` is expected to fail.
