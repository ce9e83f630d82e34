# Restarts for a small k

**Problem.** A test found a recluster to k = 5 on 12 planted clusters 3.5% above a direct job. Both solve once at that
size, and with few centers the losses of a local optimum do not average out.

**Decision.** Recluster tries up to 16 starts, each on its own subsample, and continues from the one that is best on the
whole coreset. Restarts on the whole coreset would multiply the time of a large one. Above k = 512 nothing changes.

Full-data cost over the best found, range over six seeds, 60,000 x 24:

| k | Recluster, one start | Recluster with restarts | Direct job, one start |
|---|---|---|---|
| 3 | 1.003 to 1.030 | 1.000 | 1.003 to 1.023 |
| 5 | 1.014 to 1.047 | 1.000 | 1.000 to 1.035 |
| 8 | 1.000 to 1.049 | 1.000 | 1.000 to 1.054 |
