# A second address of one server left no leader

**Found by** an independent test of the fix. After an interrupted takeover, or a base backup restored in place, a coordinator stood by and kept the lease.

**Cause.** The check of decision 2504 assumed that a server with several addresses lacks no term.

**Fix.** A replica that the last leader has sealed on the same timeline is no former server.

**Open.** After a base backup restored in place, the coordinator still stands by until `catalog-recover --discard-successor` (see 2660).

**Tests.** `TimelineTest`.
