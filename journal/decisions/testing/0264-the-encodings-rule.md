# The history checker's `encodings` rule

The rule allows 16 bits per value for all that sites and relays send. After it failed on the data set with Unix times, it
was changed to omit that set's `seed` step (journal 0148). It now counts every step again, at the same limit. Cached rows
count as sent, and half of the jobs share a seed, so that histories use the row cache.

The restored rule failed again, at 16.7 bits, of which seeding took 3.1 (664 kB for k = 20).

| Change to seeding | Bits for seeding | Outcome |
|---|---|---|
| A batch of at most the seed count | 0.8 to 1.0 | Rejected: the draws' distribution test gave z = 6.0. A batch that is used up favors costly rows |
| A batch of at most four times the missing seeds | 2.7 | Rejected: z = 5.1 |
| **A round without draws does not lower the expected acceptance rate** | 1.0 to 1.4 | In all 14.8 to 15.0 bits, on three seeds |

The first guess, that batches were too large for a small k, was wrong. When the cost collapses, the stale totals make the next
round empty, and that counted as a round that rejected everything. The following one then drew 4,000 exact candidates.

Reservoirs also travelled as float32 if they fit 128 bytes per planned row. With the larger reservoir, that was 143,000 rows
at d = 40 and ε = 0.025, at 35 bits a value. They are now exact only if they fit the bytes of the coded reservoir.

Other changes to the checker follow documented behavior. The catalog's version number rises at `site-accept`, while the
disk's falls. A site without rows holds no pin. A refused or failed job's key starts a new job.
Cosine on raw Unix times may be refused for its float32 rounding.
