# Warm starts ran out of reservoir rows

**Found by** a search among warm starts. On separate clusters with unrelated initial centers, jobs took a second attempt, and some
were refused with "cannot hold epsilon".

**Cause.** Where the initial centers fit badly, warm anchors used raw cell means. Those can cost twice as much as the final centers,
and the coreset then needs more rows than the reservoir has.

**Fix.** Every job computes the cold anchors. A warm job adds those of them that improve on the initial centers. Doing so only for bad
initial centers would have been a second path.

**Cost.** Each relay searches its reservoir once more in a warm job.

**Tests.** `test_warm_start_from_unrelated_centers_needs_one_attempt` and `CoresetSelectionTest.ClustersThatShareACellGetTheirOwnAnchors`.
