# Open: some keyed retries are refused with a false reason

**Found by** an independent test of recent fixes.

**Cause.** By the code: [1580](1580-retry-of-an-overtaken-replacement.md) takes a partition that was ingested again, and then copied with its old key, for one that was never removed.
[1581](1581-keyed-retry-after-a-name-collision.md) covers neither unnamed replacements nor equal rows.

**Why it is open.** No fix was tried. The earlier bug was worse, so its fix stays.

**Test.** None.
