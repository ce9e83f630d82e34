# A job was refused although one relay was healthy

**Found by** one seed in 40,000 of the fault simulation. A relay could not reach its sites and the job left it, but calls that were open there
stayed, and one of them reached the site timeout.

**Fix.** Once the new relay has completed a request, the calls at the others are cancelled, and charged as lost calls.

The first fix cancelled them at every change of relay. An independent test showed that a job which waits for a dead site then blamed healthy
relays, and spent 0.31 to 0.55 of its budget instead of 0.19, because it keeps probing the other relays.

**Tests.** `RegionClientTest.CallThatIsOpenAtAReplacedRelayMovesWithTheJob` and `RegionClientTest.ProbeOfAnotherRelayCancelsNoCall`.
