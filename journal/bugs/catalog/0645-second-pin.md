# A repeated pin step left a second pin

**Found by** the history checker, whose rule was then changed to count jobs.

**Cause.** After an ingest, the same selection resolves to a later local version, and a pin was identified by job and
version.

**Fix.** A pin's name has the epoch and the catalog's version, and the highest pair replaces the others. Letting the
last request win was rejected, since a paused relay can deliver an earlier selection later. The checker counts pins
again.

**Test.** `SegmentStoreTest.RepeatedPinKeepsOnlyTheLatestSelectionInAnyOrderOfArrival` and the two after it.

**Cost.** Pin format 2; format 1 is still read.
