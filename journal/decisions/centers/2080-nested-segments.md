# Nested segments

**Problem.** `recluster` moves its centers freely, so a coarse segment cuts through fine ones, and reports at two levels do not add up.

**Decision.** `--nested` solves k-means on the source's centers, weighted by their sizes, and gives each its nearest result as its parent.
Except under cosine distance, it reads no coreset row. The cost of a union is the source's cost plus each size times the squared distance to the parent. On 3,000 Gaussian
rows, nested from 40 to 10 and then to 3 segments, that was within 2% of the exact cost, and the cost within 1.2 times that of a free
`recluster`. Under cosine distance the sum needs the length of each segment's mean, which a sample of the coreset supplies.

A union of Voronoi cells is not a Voronoi cell, so the nearest parent center gives other labels. Options for `assign` and `predict`:

| Option | Outcome |
|---|---|
| Label by the nearest parent center | Rejected: the labels would not be unions, and nothing would show it |
| Put the fine centers and the parents into the model and the assign request | Not built: it changes the model's format, label reuse, profiles and the meaning of `distance`, to save one array lookup |
| Refuse, and name the source job and `parent_ids` | Chosen. One `assign` of the source serves every level |
