# A former server took over under an address that had never led

**Found by** reading the code (2660), and reproduced with a second address of a replaced PostgreSQL server. Its successor's done job read as `failed`.

**Cause.** The check of decision 2504 identified a server by its address and timeline, but each coordinator has its own address for it.

**Fix.** A replica may have led if the log has a job store with its ID, table and timeline, at any address. A restored dump has a new table, and a promotion a new timeline.

**Cost.** A base backup that precedes a change of servers or addresses, and keeps its timeline, now also stands by on a new server. It has the same bytes as the former server.

**Tests.** `test_former_server_stands_by_under_an_address_that_has_never_led` and `TimelineTest.FormerServerStandsByForASuccessorOnTheSameOrALaterTimeline`.
