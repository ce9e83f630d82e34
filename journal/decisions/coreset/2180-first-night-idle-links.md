# What keeps a first night's links idle

## Timeline

Temporary time stamps in the relays and the coordinator, and the bytes of each range, at commit `c0a13ff`. The host was an otherwise idle AMD EPYC guest with 32 virtual
cores and AVX2. Each column is one run. The first run of `nightly` lost 38 s of CPU to other guests, and a profiled one took 31.5 s, with `sample` ending at 9.2 s.

| End of phase, s | `nightly` | `embeddings` | `large-k-host` at k = 4,096 and 25M rows |
|---|---|---|---|
| `pin` to `count` | 3.6 | 3.8 | 7.2 |
| Totals, headers and the pilot's rows | 4.6 | 5.0 | 14 |
| The pilot's iterations | 5.4 to 6.2 | 6.3 | 28 to 31 |
| Slices | 10.5 | 11.0 | 39.7 |
| Row model | 12.4 | 12.2 | 42.6 |
| `solve` | 22.1 | 21.3 | 69 |
| Refinement and baseline | 26.9 | 29.5 | 90 |
| Shared centers | 29.9 | 33.2 | 101 |
| Last part | 33.4 | 45.3 | 136.5 |
| Job | 33.6 | 45.5 | 138.7 |

On one host, the busiest link is full from about a second after `anchors` until the end, and little follows it. Before it, the relays use 20 to 30 cores, and `rank_tile` has half of their
samples. That kernel is near the AVX2 peak, so only fewer products help.

## Half the subspace

The loss of the search by rank, in a NumPy model on one slice's rows and its region's anchors, with the kernel's 16 lane minima:

| Dimensions | `nightly`: remainders at a cosine of 1/2, none | `embeddings`: the same |
|---|---|---|
| 92 | 0.04%, 0.03% | 0.06%, 0.06% |
| 60 | 0.18%, 0.06% | 0.21%, 0.21% |
| 44 | 0.90%, 0.14% | 0.46%, 0.46% |
| 28 | 15%, 0.66% | 1.1%, 1.1% |

The remainder's norm tightens the bounds of a proof, but misleads a ranking in few dimensions. So the slices' index (`kCoarsest`) has a second table with half the dimensions and no remainder.
The sample of each request tries it first, with the same limit of 0.7%, and then the earlier table.

| | Before | After |
|---|---|---|
| CPU µs a row on AVX2, `nightly` | 13.1 | 9.1 |
| The same, `embeddings` | 16.3 | 10.2 |
| Anchors' cost over the exact labels', `nightly` and `embeddings` | 0.08%, 0.08% | 0.16%, 0.44% |
| `embeddings` with 30M rows: estimated error | 0.04811 | 0.04820 |
| Its bytes between regions, MB | 241.1 | 240.9 |
| Its centers' estimated cost, millions | 18.852 | 18.856 |

Whole jobs on the idle host, with one build and a temporary switch. There was one run of each, and two of `nightly` before, so the gain in job time is uncertain:

| Before, after | Job, s | `sample`, s | Relays' CPU s | Between regions, MB | Estimated error |
|---|---|---|---|---|---|
| `nightly` | 32.0 and 32.4, 31.1 | 5.7 and 5.8, 5.3 | 269 and 280, 248 | 151.8, 151.8 | 0.04671, 0.04672 |
| `embeddings` | 46.2, 44.6 | 7.5, 6.1 | 457, 414 | 256.1, 255.7 | 0.04841, 0.04852 |

The pilot keeps the larger table. With the smaller one, a small region's anchors at k = 16,384 cost 0.5% more on other rows, and the estimate there is already 0.0491.

A small region's pilot at k = 4,096 and d = 1,024 had too few rows for any subspace, and scanned all dimensions twice: 13.6 of its 21 CPU s. That threshold was set for one search with proofs, and
is now a quarter for the coarse ones.

The sample that checks a request had two tiles at large k, and left 27% of an 8-core relay idle. It now has eight blocks.

## A dominant site

On `full` with 8-core relays, three regions ended `sample` after 4 s and the outliers' region after 13. The outlier site worked 2 ms on a page, but the relay asked for the next only 20 ms later,
and each batch of the pilot waited for 13 such pages. A site got a second stream only from 16 pages on, which a batch of 64 pages hardly reaches. A site with more rows than the mean now gets one for each page,
up to eight. Splitting every site instead raised the bytes sent to 8 sites by 8%, in handshakes. The run on separate machines has not been repeated.

## Not built

- **Parts while the slices are fetched.** The rate and the anchors' mean costs would have to come from the pilot, whose rows have pulled their anchors toward them, or from the first slices, which are
  particular days. The estimated gain is 4.5 s on `embeddings`, and 3 s on `nightly`, whose solve, refinement and calibration would then end last. It is the only change found that can approach the targets.
  On `full`, those steps already end 6 s after the transfer.
- **A lower rate for the busiest region.** It would save about 1.4 s on `nightly`, and more with Zipf regions. But a result may not depend on the coordinator's region, and if that is the busiest one, every link would carry more.
- **Neighbor lists before the ranking.** A cell's anchor is the row's nearest for 22% of `nightly` and 2% of `embeddings`. Lists of 64 resolve 39% and none.
- **Anchors before the plan.** They already cross the link while the row model is trained, so at most 0.5 s remain.

## CPU time

A first night's CPU time has not doubled since `f3085ca`, as figures from separate benchmarks suggest (266 and 532 s). In one benchmark on the AVX2 host, that commit took 595 s.

That host also limits the solver's scaling (entry 1980). A loop of `vpmaddubsw` and `vpaddw` on registers has 2.0 times the throughput on 16 threads as on 8, but only 2.4 times on 32, which suggests
shared physical cores. The solver's 1.6 to 2.3 is against that limit, and the target of 3 needs another host.
