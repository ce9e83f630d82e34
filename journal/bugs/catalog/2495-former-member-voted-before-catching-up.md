# A former member voted before it had caught up

**Found by** an independent test at the limits. Ingests failed during `catalog-replicas` on a slow link.

**Cause.** It still counted as current from its earlier membership, as in 2494.

**Fix.** That of 2494.

**Cost.** None.

**Tests.** `MemberStatusTest.FormerMemberVotesOnlyAfterItHasCaughtUp`.
