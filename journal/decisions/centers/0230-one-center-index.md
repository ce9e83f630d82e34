# One center index that prunes

**Problem.** Ten times the centers and rows cost 48 times the CPU, nearly all in flat scans. There were four searches (exact,
prefix, pivot and a float64 correction), and the tracker's int8 copy added a quarter to a relay's memory.

Times are CPU µs per row at d = 256, on one Zen 5 core of a host at a load of 20 to 100. Repeated runs differed by up to 60%.
Centers are from `coreset solve` on other rows, with k = 5,000 unless stated.

## A strict bound in the principal subspace

A vector maps to its coordinates in the centers' principal directions, plus the norm of the rest. No distance grows, so the int8
kernel gives lower bounds. A NumPy model with an ideal radius chose 92 directions:

| Directions | `embeddings`: rows with over k/6 survivors | Mean survivors | `nightly`: the same | Mean survivors |
|---|---|---|---|---|
| 60 | 12.7% | 132 | 7.1% | 45 |
| 92 | 1.8% | 79 | 1.6% | 36 |
| 108 | 0.2% | 54 | 0.3% | 30 |

The first version was no faster than the flat scan on `embeddings` (7.1 µs each), because 13.9% of the rows had too many
survivors. The first guess was the quantization margin: mixing the directions cut it from 6.0% to 3.7% of the radius and, with a
larger sample for the directions, that share only to 11.0%. The cause was the radius. The lowest bounds belong to centers with a
large remainder, not to the nearest. Ranking by a cosine of 1/2 between the remainders gives 1.9% in the model.

In the quietest alternating pair, the exact search took 3.5 µs on `embeddings` and 3.3 on `nightly`, against 5.0 before.
In three pairs that shared one core of the busy host, it was 1.2 to 1.4 and 1.0 to 1.3 times as fast. The
plan was 2.5; the products alone need 1.3. Storing bounds in 16 bits was not measured by itself. With k ≤ 32 the shared code is
slower than the special case that it replaced: 60 ns instead of 23 at d = 16 and k = 10.

## Neighbors of a hint

Share of `nightly` rows whose hint has more neighbors within the radius than its list holds, in a model with good hints:

| Radius over the row's distance | k = 5,000 | k = 50,000 |
|---|---|---|
| 2, which is strict | 49% | 41% |
| √2 | 18% | 17% |
| 1 | 7% | 6% |

No row lost its nearest center there, but in few dimensions many would, so each call tests the radii on 768 rows. A hinted search
takes 1.4 µs at k = 5,000 and 9.8 at 50,000; with √2 alone it took 2.0 and 21.8. The rows that remain are wide ones and those of
the largest clusters, and need a scan, so the time still grows with k. On `embeddings` hints save only 14%.

## Float64 centers

A center is a float32 origin plus a float32 offset, and the solver's means are float64. That replaces the frames, the second
solve and the second search of journal 0130, and passes their tests.
