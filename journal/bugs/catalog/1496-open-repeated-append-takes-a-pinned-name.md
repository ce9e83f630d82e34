# Open: the purge of a repeated append erases dropped rows that a job pins

**Found by** an independent test of recent fixes.

**Cause.** Since [1582](1582-repeated-append-took-another-name.md), it takes its former name even if other rows had that name meanwhile.

**Why it is open.** No fix was tried. The earlier bug was worse, so its fix stays.

**Test.** None.
