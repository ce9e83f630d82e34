# Sampling from an index

## Problem

On 30 billion rows with cold disks, 81 of 112 s went to scanning a sketch of every row, of which one in 5,000 was sampled.
`--standardize` and cosine read all rows again. Jobs now read a prefix of a [sample index](../../../docs/sample-index.md).

Times below are CPU times on an overloaded 32-core virtual machine, and vary by up to 2x between runs. Unless stated, the
sampling steps ran in one process on generated rows of d = 256.

One site process with one thread, on `embeddings` with k = 32, reads 179,000 rows: more than the largest site of `full`.
Its files were dropped from the page cache before each job. Times are medians of three whole jobs.

| Rows | Disk bytes read | Plain | Standardized | Cosine |
|---|---|---|---|---|
| 10M | 191 MB | 0.44 s | 0.57 s | 0.49 s |
| 80M | 205 MB | 0.49 s | 0.76 s | 0.63 s |

A relay with 200 sites and 1.75M reservoir rows peaked at 1,920 MiB in the sample step, of which the rows are 1,709.

## What each part protects

Each was removed in turn. Errors are of the reservoir's cost in `sampling_test.cc`.

| Removed | Data | Error |
|---|---|---|
| The score's constant | Duplicates stored together | 138% |
| The score's z term | Outliers in columns of tiny variance, standardized | 16% |
| The cost-ratio test | Stray rows beside tight clusters | 45% |
| The 15% by score | Five outliers in the projection's null space | 85% |
| The variance test | The outlier, duplicate, stray-row and heavy-tail cases | None above 2.5% |

The variance test stays, because its round trip also returns the sample sizes that admission needs.

## The variance test

It first covered the whole rate, with a limit of 2%. `nightly` then read to a depth of 8 at k = 1,000 and 5,000, where a
depth of 4 added 3.9% and 2.5%. A limit of 5% fixed those, but k = 64 still read to 16 (21% at 4).

The cause was the cells' equal share. A seed at the edge of a cluster has a tiny cell, which asks for more rows than the
index has there. That share protects cells that are far from all others, and those have high scores anyway. On the part of
the rates that follows costs, `nightly` passes a limit of 2% at a depth of 4: 0.6 to 1.6% for k = 20 to 500. At k = 1,000,
the second depth had taken 3.6 of 13.6 s.

Letting each site deepen by itself would save the round trip. It is biased: only the sites that saw a rare row would lower
its weight.

## Memory is the largest cost

The first touch of a page took 0.8 to 3.5 s per GB on this machine, and a third of the first profile. Generating a row takes
0.2 µs. Sites therefore keep float32 sketches unless all rows are read (105 bytes a row instead of 169), and generate sampled
rows again instead of keeping them.

Doing the same for flat files was wrong. Each page of the reservoir read the checksums of every segment, and the sample step
of a 3M-row file took 3.95 s. Keeping the rows took 0.76 s. Reading runs of segments in parallel took that job's seed step
from 0.68 to 0.33 s on four threads, and that of an 800,000-row Parquet file from 1.84 to 0.83 s.

## Ingest

A flat file in place ran at 1.8 to 3.2 GB/s per core. Of the profile, 17% was the kernel's copy, 21% the two passes for
moments and scores, and 11% the occurrence table. Three smaller parts were bound by latency or branches:

| Part | Change | Share before | After |
|---|---|---|---|
| Search for -0 | Independent vector minima | 5.8% | Under 1.4% |
| Largest magnitude | The same | 6.9% | 4.2% |
| Occurrence table | Half full at most; fourfold growth | 11.5% | 6.5% |
