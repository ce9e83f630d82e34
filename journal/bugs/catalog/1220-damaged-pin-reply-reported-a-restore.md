# A damaged site name in a pin's reply blocked every job

**Found by** the simulation, after a change in the number of an ingest's requests had given it another schedule.

**Cause.** The relay forwarded the name unchecked. The catalog has no version of such a site, so the coordinator reported a restore of the job store.

**Fix.** The relay refuses a reply for another site than the requested one. That ends only its job.

**Test.** `MalformedMessageTest.PinReplyForAnotherSiteEndsOnlyItsJob`.

**Limit.** A reply whose version number is damaged is valid, and can still cause that report.
