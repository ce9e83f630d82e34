# The sketch scan on AVX2

## Problem

On an AVX2-only host, seeding and counting took 4.7 s of a 24.7 s `nightly` job. Forced to AVX2 on Zen 5, 64% of the
scan was the scoring loop, against 41% with VNNI.

All figures are thread CPU time for one `nightly` site of 124,072 rows and 7,500 cost-weighted seeds in batches of 1,
399, 4,000 and 3,100. The host was shared, so the versions ran side by side six times, three scans each. Every version
gave the same checksum of costs and cells. No AVX2-only processor was measured.

## Each change's own gain

| Version | AVX2, ns a row (six runs) | AVX-512, ns a row |
|---|---|---|
| Before | 617 to 731 | 252 to 305 |
| Scores summed in int16 | 542 to 568 | not used |
| And a second pruning ball | 507 to 525, one run 1,014 | 250 to 274, one run 356 |

- **int16.** 16 pairs take 17 instructions instead of 22, and 8 multiplications instead of 12. The codes stay at 7 bits:
  sums may wrap, since only the final score must fit, and the largest row and seed norms show whether it does.
- **Second ball.** The triangle inequality holds through any point. Reflecting the seeds' mean through the tile's mean
  gives a ball that reaches less far into the dense region. Both balls together keep 1,690 seeds instead of 1,925 in the
  third batch, and 1,089 instead of 1,300 in the fourth. With VNNI, the second test costs what it saves.

## Tried or counted, and rejected

| Option | Result |
|---|---|
| The int16 loop as GCC schedules it, with two row vectors | 2 to 4% faster than before, not 12%; hence the register pins |
| A first slice of 512 seeds instead of 64 | 11 to 15 ns a row less on `nightly`, 33 more on duplicates |
| Nearest 128 seeds first, then a tighter ball (counted) | 3,173 pairs a row instead of 3,510, for a second copy of the seeds |
| A radius per 16 rows, with rows and seeds sorted (counted) | 2,780 pairs; 2,375 with the nearest seeds first. By estimate, sorting costs all of the gain with VNNI and a third of it on AVX2 |
| A radius per row, knowing the answer (counted) | 2,076 pairs: the limit of one ball around the tile's mean |
| Moving the center toward the smallest enclosing ball (counted) | 5 to 9% fewer pairs, less than the second ball |
| A first stage on 8 coordinates (estimated) | About 7% of pairs would pass, so most vectors of 16 would |

A row is about 20 from its tile's mean, 18 from its nearest seed and 48 from a typical seed. That is why no exact bound
prunes much.
