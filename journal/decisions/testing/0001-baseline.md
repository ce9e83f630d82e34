# Baseline

The tag `baseline` is commit `50c892465151058ffca4e7c3081cc74d5592e774`, the first that runs the main job end to end with
its tests, benchmark and docs. Later versions are measured against it with `bench/nightly`.

It already has the compact encodings. Building float32 transport first and replacing it would have cost more than it taught.

## `nightly`, first run

32 Zen 5 cores shared with other builds (load average 44), 20 Mbit/s and 150 ms links, ε = 0.05.

| Step | Start, s | End, s | All links, MB | Between regions, MB |
|---|---|---|---|---|
| pin | 0.00 | 1.03 | 1.6 | 0.1 |
| seed (5 rounds, 2,320 site requests) | 1.04 | 3.76 | 15.8 | 0.7 |
| count | 3.76 | 7.04 | 148.6 | 0.6 |
| sample | 7.04 | 10.39 | 1,049.5 | 0.3 |
| coreset | 10.39 | 30.16 | 98.0 | 76.2 |
| solve | 24.13 | 26.04 | | |
| refine | 26.04 | 30.81 | 7.1 | 5.4 |
| check, store | 33.58 | 34.20 | | |
| Total | | 34.24 | 1,323.7 | 85.5 |

The emulator counted the same bytes. Peak memory was 1,742 MiB at the coordinator, 2,236 MiB at a relay and 69 MiB at a site.
Ingest took 13 s.

On a quiet 32-core Zen 3 host with AVX2, three runs took 30.22 s (29.81 to 34.16), with 85.7 MB between regions.
