# Repeated releases kept those of later jobs from starting

**Found by** a lead from reading the scheduler, shown in a unit test. With one node unreachable, 4 of 12 cancelled jobs kept
their pins on the healthy nodes.

**Cause.** At most eight releases run at once, and the oldest jobs came first. If those were due again whenever a slot became
free, no later job got one.

**Fix.** The release that has been due the longest starts first.

**Test.** `JobLifecycleTest.RepeatedReleasesDoNotStarveThoseOfLaterJobs`.

**Cost.** None.
