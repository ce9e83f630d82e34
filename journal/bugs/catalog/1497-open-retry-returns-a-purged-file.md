# Open: the keyed retry of an append of several files returns a purged one

**Found by** an independent test of recent fixes.

**Cause.** The check of [1581](1581-keyed-retry-after-a-name-collision.md) compares only whole partitions.

**Why it is open.** No fix was tried. The earlier bug was worse, so its fix stays.

**Test.** None.
