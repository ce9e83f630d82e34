# Reading a whole stored coreset lost its calibrated weights

**Found by** the simulation's check of the weight sum, which failed on 60 seeds after 0684.

**Cause.** A sample's rows are rescaled to their anchors' weights, which are float32 and precede calibration. That also applied to a
sample of the whole stored coreset, which `recluster` can read. Exported weights were not affected.

**Fix.** The whole coreset keeps its weights.

**Test.** `SeedRangeTest.SeedsKeepEveryInvariantAndReachEveryFaultAndPath`.
