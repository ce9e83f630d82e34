# Page faults and cache misses at sites and relays

## Problem

At k = 5,000 the sample step took 5 s on an 8-core relay, and 9 s in a process's first job. Its arithmetic needs well under
one. One site with 200,000 outliers was busy for 3.0 s of that step, and for 1.3 s of the coreset step.

Figures are CPU seconds on ten cores of an overloaded virtual machine, from single runs unless a range is given. They vary
by up to 40%. No change altered a digest.

## Changes

| Change | Workload | Before | After |
|---|---|---|---|
| The relay faults in the reservoir's pages during seeding, and moves them with `mremap` once it knows the size | `nightly`, 30M rows, k = 5,000 | Four relays' kernel time: 31 s in a first job, 18 s in the next | 8 to 18 s; 7 to 12 s |
| At most one malloc arena per thread, and fixed thresholds | The same, second job | Peaks: coordinator 1,938 MiB, relay 2,164 | 1,343; 2,046 |
| Quantized rows in pages of exact size | The same, first job | Relay peak 1,998 MiB | 1,952 |
| Up to four streams for a large site, in its row order; it reads outliers again instead of copying them to a scratch file | 200,000 outliers at one site, loopback; includes the site's changes below | That site: 1.13 s of the sample step, 381 MiB | 0.85 s, 172 MiB |
| Loads of scattered rows are issued early | One relay with 1.75M rows of `embeddings`, warm | Share of its CPU: decoding 15.6%, quantize requests 2.7%, copies 5.6% | 9.4%; under 0.9%; 2.8% |
| AVX-512 in the rotation | Ingest of `embeddings` | 18% of the profile | 12% |
| AVX-512 for moments and scores | Ingest of a flat file | 28% | 24% |

Every page of a deep sample read and verified the site's whole index again, and passed three times over 2 MiB of rows. Sites
now keep the sampled records, and handle one row at a time. With the allocator's settings and the kernels, that took the
160 sites of `nightly` at scale 0.2 from 11.2 to 15.4 s to 6.8 to 10.0 s, in three alternating runs, and from 1.33M page
faults to 0.48M. The relays took 15 to 20 s before and 15 to 16 after, mostly for searches and the entropy coder.

Streams gained nothing for the quantize requests on loopback, where the site's 0.33 s is all computation. They are meant for
links with latency, and were not measured on one.

A process that has been idle for 5 s returns its free memory. After 2, 7 and 14 nights at k = 200, a site held 24, 24 and
25 MiB, a relay 51, 82 and 87, and the coordinator 108, 89 and 107, all including mapped libraries. A relay keeps up to
64 MiB of row hashes, and each arena up to 8 MiB.

## What remains

A relay with 1.75M distinct rows peaks at 2,380 to 2,450 MiB, above the cap of 2,048. On `nightly` it peaks at 1,950 to 2,060.

| After the step | Added, MiB | Mostly |
|---|---|---|
| sample | 1,925 | float32 rows, 1,709 |
| anchors | 170 | The tracker, two assignments, the unscaled weights |
| coreset | 240 | Quantized rows |
| refine | 110 | A copy of the tracker |

Keeping the sites' low bits instead of quantized rows would save about 120 MiB. Only a 16-bit reservoir would meet the cap,
and every kernel would have to read it. It is also what k = 50,000 needs under a limit of 16 GiB: a quarter of that
reservoir is 16.7 GiB in float32.

Ingest of a flat file stays at 1.7 to 2.4 GB/s a core. Wider vectors gained less than the noise. The likely limit is memory:
a segment of 64 MiB is written once and read twice. An ordinary ingest also makes six sequential requests after its handshake.

## Failures and wrong guesses

- Faulting in a region's whole share of the reservoir raised the peak where outliers take many samples: 892 MiB against 735.
  It now takes three quarters, and waits until the previous job is released.
- Requesting rows in the site's order made the relay's accesses random. Without early loads, the requests alone took 0.4 s.
- A tighter bound to skip the outliers' quantile gained nothing. The profile that suggested it was of the outlier site.
- The terms in sites x k were suspected. Listing seeds by pivot takes 2% of a site's CPU at k = 5,000.
- The relay's memory estimate had no term in k. With 20 rows per center at k = 50,000 it gave 543 MiB for 1,476.
