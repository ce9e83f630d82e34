# An outage of the job store counted as a relay's

**Found by** an independent test of a request record. A region's link was cut for 4 s while PostgreSQL paused for 12 s. With
a site timeout of 9 s, the job was refused as blocked by the relay.

**Cause.** A failed request waited for another one's write to the store, then read the clock, and refused the job without
another attempt. A report of blocking sites had the same flaw.

**Fix.** An outage is measured up to the time at which the call failed or the report arrived.

**Test.** `tests/interfaces/test_overlapping_outages.py`, for a relay.
