# Jobs with extreme weights were refused with "cannot hold epsilon"

**Found by** an independent accuracy test, together with [0713](0713-anchors-worse-than-their-cells.md).

**Symptom.** With log-normal weights of σ = 3.5 to 10 on 100 to 1,500 distinct rows, 31 of 550 jobs were refused.

**Cause.** The sampling rates sum to the reservoir's size, but a rate above 1 yields only one sample. A row of dominant weight took nearly all of its
cell's rate. Another region's share of that value then rested on one sample, whose variance exceeded ε.

**Fix.** The depth check also reports how many rows each doubling of the rates would add. If under half of the index sample is sampled, the rates
below 1 are doubled as long as the sample stays within half of the reservoir's size. That takes no round trip. None of the 550 jobs is refused now,
and the largest estimate is 0.22 ε.

One multiplication by the missing factor was tried first. The sample grows much more slowly than the rates, and 2 jobs were still refused.

**Test.** `test_weights_that_span_many_orders_of_magnitude_hold_epsilon`.

**Cost.** Jobs whose weight or cost lies almost wholly in a few rows sample more, also without weights. The measured ones sent up to 5.3 times the
total bytes, and up to 27% more between regions, within an unchanged budget. An independent test measured 20 and 33 times the bytes on small jobs. `DepthCheck` and `SamplingRates` changed within protocol 5.
