# A running job did not resume after a relay was replaced or a site moved

**Found.** An independent test of the operator's tools. After either change the job waited for its whole site timeout,
and was refused with the advice to update the configuration, which the operator had just done.

**Cause.** The job's runner took its relays and regions from the stored specification.

**Fix.** A region's relays come from the current configuration; no result depends on them. A result does depend on the
regions, so a job whose site has moved is refused at once, with that reason.

**Test.** `JobLifecycleTest.UnfinishedJobResumesThroughARelayOfAnotherName` and
`UnfinishedJobIsRefusedAtOnceAfterItsSiteHasMoved`.

**Cost.** The job is also refused if a replica of the moved site has stayed in the old region.
