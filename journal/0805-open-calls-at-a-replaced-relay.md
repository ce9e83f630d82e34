# A job was refused although one relay was healthy

**Found by** one seed in 40,000 of the fault simulation. A relay could not reach its sites and the job left it, but calls that were open there
stayed, and one of them reached the site timeout.

**Fix.** A change of relay cancels the open calls, as a failover after a missed ping already did. They are charged as lost calls.

**Test.** `RegionClientTest.CallThatIsOpenAtAReplacedRelayMovesWithTheJob`.
