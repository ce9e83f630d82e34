# Values at the limits of float32

Three kinds of input gave a wrong result or a needless refusal. Unless stated, n = 100,000, d = 40, k = 30 and ε = 0.1.

## Sign of zero

Row hashes are of bits, so one-hot rows with -0 were not merged. Sites now add 0 to each value that they read for a
sample. Sketches, seeds and the solver compare values, not bits, and needed no change.

## Fill values

Five values of 9.97e36 in unit-variance data gave cost ratios of 1.12 to 1.19. A higher scale target was rejected: 3.4e38
is 2¹²⁸ times the spread, and float32 squares span only 2¹²⁷ in the values, less the sum over columns.

The job is refused when the mean squared difference per column is subnormal after scaling, that is, when the spread is
below 2⁻¹⁰³ of the largest magnitude's power of two. On unit variance with k = 10, 2.02e31 passes and 2.03e31 is refused
at d = 40 and 200; at d = 4 the clusters are narrower, and the step is from 1.01e31 to 1.02e31. At 1e31 the cost ratio is
at most 1.006 and the error at most 6.2% for all three.

- The test is on the cost of k centers. The cost after seeding alone would refuse more than k clusters with tiny noise.
  It serves only to refuse before sampling, when at most k seeds are separated.
- A sketch cost that underflowed to 0 ended seeding, so rare rows were lost even with at most k distinct rows. The
  smallest cost of unequal sketches is now the smallest subnormal value, and such a candidate travels exactly.
- The centers were then exact, but cluster sizes and labels were not. Both repeat underflowed distances in float64.

## A column that hides the others

Nine IDs times 1e20 gave an error of -11%. Thinning of resent rows was suspected first, but the rows in question are
too few to be thinned. Float64 sketches absorb the other columns, so eight of the nine groups had cost 0 and got only a
cell's equal share of the reservoir. A few powers of ten lower, rounding noise takes the seeds and samples instead.

Measuring those cells' true cost would repair their shares, but not find an outlier inside them, so the job is refused.
A site counts a sampled row as unresolved if its sketch's rounding error is far above float32's own and above its true
distance to the cell's nearest row, and that distance is not 0. Their estimated cost may be half of the centers' cost.

Accepted shapes with scales from 1e15 to 1e16 had errors of 4.2% to 7.3%. No synthetic kind of `bench/generate` is refused
at n = 40,000, k = 10 and ε = 0.2. The price: 2,000 cells of 1e20 in 40,000 rows are refused, whether or not they hide an outlier.
