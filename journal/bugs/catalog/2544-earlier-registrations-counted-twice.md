# Two registrations of one file counted twice after an upgrade

**Found by** an independent test of the operator's tools. A site and its replica had registered one file under job store version 7. A copy count of 2 made no copy, and the rows were lost with the file.

**Cause.** `ObjectBinding.is_registered` was new, so every earlier or imported binding read as a stored copy.

**Fix.** The field has presence, and an object without it counts as registered.

**Test.** `CopyPlannerTest.ObjectsOfOnePathCountOnceUnlessOneIsKnownNotToBeRegistered`.

**Cost.** An earlier replica that was ingested from the same path as its original is transferred once, even if neither was registered.
