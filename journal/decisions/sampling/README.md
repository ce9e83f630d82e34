# Decisions: seeding and sampling

| Entry | Subject | Replaced by |
|---|---|---|
| [0003](0003-seeding.md) | Seeding | [0221](0221-stable-seeds.md), in part |
| [0030](0030-sketch-precision.md) | Sketch precision and size | [0220](0220-sample-index.md), in part |
| [0031](0031-exact-cell-assignment.md) | Exact cell assignment with integer filters | [0110](0110-pivot-lists.md), [0220](0220-sample-index.md), in part |
| [0032](0032-sketch-scan-on-avx2.md) | The sketch scan on AVX2 | [0110](0110-pivot-lists.md), in part |
| [0110](0110-pivot-lists.md) | Comparing a row only with the seeds near its pivot | |
| [0124](0124-value-range.md) | Values at the limits of float32 | |
| [0220](0220-sample-index.md) | Sampling from an index | |
| [0221](0221-stable-seeds.md) | Seeds that survive a night | |
| [0320](0320-site-and-relay-speed.md) | Page faults and cache misses at sites and relays | |
| [1740](1740-encoded-reservoir.md) | The encoded reservoir | |
| [1940](1940-relay-memory-at-large-k.md) | A relay's memory at large k·d | |
| [2140](2140-stored-rows-by-windows.md) | Stored rows are read by windows | |
