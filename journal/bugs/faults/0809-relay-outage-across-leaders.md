# A dead relay's timeout restarted with each leader

**Found by** an independent test of the core. With a region's only relay dead and the coordinator restarted every 6 s, a job with a site
timeout of 10 s was still waiting after 49 s.

**Cause.** Only the outages of sites were stored.

**Fix.** The outage of a region's relays is stored in the same way, at most once a second.

**Test.** `RegionClientTest.RestartsDoNotExtendTheTimeoutOfUnreachableRelays`.
