# After the coordinator's clock stepped back, a killed ingest undid a purge

**Found by** a review of the code, and reproduced on a local cluster under libfaketime, with a step of one hour. The same step
in the clock of the sites' commands, or without an interrupted command, had no effect.

**Cause.** A command's [order](0600-order-of-commands.md) exceeded the recorded orders, but only the clock put it after an
interrupted command, which has no record.

**Fix.** It also exceeds the orders of the site's stored reservations, which every command makes before its commit.

**Test.** `CommandFollowsAnInterruptedOneAfterTheClockHasSteppedBack`.

**Cost.** None beyond storing the reservations. A restore loses them, so the clock must still not be behind after one.
