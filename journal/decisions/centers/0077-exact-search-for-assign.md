# Exact search for assign

**Problem.** Assign was 0.5 times as fast as FAISS's flat search at k = 20, and 2.0 times at k = 1,000. At k = 20, 44%
of the profile was the scan's running minimum: about ln(k) exact distances per row, each behind a mispredicted branch.

**Decision.** Compute a row's estimates first, take the exact distance of the lowest, and only then look for others
within its radius. Up to 64 centers the estimates are float32, which also saves quantizing the row. Above that they are
int8 for as many centers as fit the L2 cache, and the old scan covers the rest. Labels and costs are unchanged.

Nanoseconds per row on one Zen 5 core of a busy host, Gaussian rows in memory, best of seven:

| d, k | Before | After | FAISS `IndexFlatL2` |
|---|---|---|---|
| 2, 100 | 224 | 96 | 111 |
| 16, 10 | 168 | 28 | 54 |
| 16, 1,000 | 617 | 221 | 1,369 |
| 64, 20 | 272 | 53 | 87 |
| 64, 200 | 552 | 160 | 456 |
| 256, 50 | 697 | 248 | 332 |
| 256, 1,000 | 2,128 | 1,191 | 4,228 |
| 256, 5,000 | 6,874 | 5,166 | 21,594 |
| 784, 100 | 2,676 | 1,586 | 1,600 |

A whole assign also reads and verifies each row and writes its label. In rows per site CPU second against FAISS's search
alone, it reaches 3.5 at d = 256, k = 5,000 (four threads), 2.8 and 2.1 at k = 1,000 (one and four threads), and 0.9 at
d = 64, k = 20. There, reading and verifying a row alone takes about half of FAISS's time, so twice its speed is out of reach.
