# Errors in the first order of the quantizer's noise

## Problem

[0008](0008-many-rows-per-center.md) left nine jobs above ε on tied centers, all at ε ≤ 0.02, and one at the default ε.
Centers placed just beyond the bounds of discrete columns then gave 5.1% at the default ε on sign bits and on ratings.
[0145](0145-constructed-center-sets.md) constructed more such sets while the fixes were made. The common mistake: the sizes
assumed that noise of share D changes a cost by about D. It changes it by √D wherever centers can select on the noise, or
on a signal that the noise has replaced.

## What each change gave

Errors are multiples of ε, on single seeds. Bytes are those of `nightly` between regions, 84.1 MB before.

| Change | Effect | Bytes |
|---|---|---|
| Distortion limited by each cell's tie exposure, with 7 to 10 reservoir bits where ε·√d is small | Sign bits 1.01 to 0.65; one-hot fields at ε = 0.01, 3.2 to 0.61. The two parts were not measured apart | 102.3 MB, with the next two |
| A dither per value instead of per row | Missing-value codes 0.79 to 0.47; binary features 0.84 to 0.58 | |
| Step at most 1.1 times the isotropic one, not 3 (measured at 1.0) | 16 flags among 128 columns at ε = 0.02: 1.34 to 0.63 | +1% at k = 200 |
| One center per anchor in the exposure, not two; outliers that are anchors no longer exact | Clustered flags 0.73 to 0.75 | 96.1 MB for both; the second alone saves 3.3 MB in the outliers' region |
| Lost signal limited to 0.6 ε | Weak one-hot field 2.59 to 0.69, without an ascent | None at k = 100 |
| The same limited to ε/4 | With an ascent, 1.34 to 0.95 | None at k = 100; embeddings +29%, low rank +20% |
| The same limited to 0.15 ε, above ε = 0.083 | 0.99 to 0.83 | None at ε = 0.05 |
| Anchor distortion at most ε²/4 | Rank 32 at ε = 0.02, 1.23 to 0.42; measured with the lost-signal limit | Not measured alone |
| Dither salted by site | Duplicates in 16 regions, 1.08 to 0.41 | None |
| Seventh reservoir bit, and 9% fewer reservoir rows | Sums of two categories, 1.47 to 0.96; measured with the lost-signal limit | +3% on all links |
| Residual repetition | The same 0.96 to 0.53; with an ascent, at most 0.86 after it also raised the row fraction | Not measured alone |
| Row fraction of isotropic cells 0.425 to 0.47 | Hidden one-hot field, 0.95 to 0.91 | +6% at k = 100 |
| At least 144 rows per center, not 96; half of them, not a third, for coincident rows | ε = 0.16: 1.05 to 0.56 | None at ε ≤ 0.13, without duplicates |
| Above ε = 0.05, the tie limit grows as ε, not ε² | Found by the held-out run: the hidden field at ε = 0.1, without a basis, gave 1.02 | None at ε ≤ 0.05 |
| Lost signal limited to 0.15 ε at every ε | The same data at ε = 0.05, 1.00 to 0.88. A row fraction of 0.55 gave 0.92 for more bytes | 101.8 to 110.3 MB |

Before the last two changes, `nightly` sent 101.8 MB, and took 20.39 s (19.75 to 21.56) against 19.62 s (19.48 to 26.33) for `38031b7`,
alternately on one machine. That includes the relays' encoding ahead. After them it took 21.98 s on another machine.

## Wrong guesses

- That the missing-value case was a tie in the coreset's noise. A quantizer four times finer left it unchanged. One
  Hadamard round maps a sparse row to few distinct values, so with one dither per row a third of its error lay in one column.
- That the lost signal can be measured per coordinate. Other rows may be strong in the same coordinates (1.9 ε), so it is
  measured per row and class. Two groups of rows in disjoint columns of one class would still hide it; that is untested.
- The first version of that limit had no effect on coarse tiers, because the message's size cap undid the finer step.
- A detector for discrete or constant columns was rejected without a trial: a rotation would defeat it.

## Not done

- A subtractive dither in the residual quantizer would make it unbiased for every signal, and replace the lost-signal
  limit. It needs a new stored format.
- Clusters that the job's centers do not follow are not calibrated, and keep a sampling error near 0.8/√(rows per center).
  That is most of the remaining 0.9 ε.
- Tiers are 1.5 apart and a limit rounds down, which wastes about 0.14 bits a value by arithmetic.

## Checks after the last change

Commit `06b3c7b`: the 20 jobs of `weak_structure` and the 96 of setting D on a new seed met the floor. The history checker
found no violation in 80 jobs on one host (SQLite and PostgreSQL), and 1,000 new simulation seeds passed. The other 456
accuracy jobs, those on 20 million rows, and the runs on separate machines were not repeated.

The job that had failed gives 9.12% at ε = 0.1 on its original seed, and 4.26% at ε = 0.05.
