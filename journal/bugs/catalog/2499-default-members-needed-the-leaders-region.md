# The default members of four regions needed the leader's region

**Found by** an independent test of the operator's tools. With two local relays, a start after that region's loss needed `catalog-recover`.

**Cause.** Three of six members were in that region. Only the layout with exactly four relays was exempt from taking as many as possible.

**Fix.** The default is the largest set that recovers without any one region, if there is one.

**Cost.** An existing log keeps its members until `catalog-replicas` runs.

**Tests.** `MembershipTest.DefaultMembersOfFourRegionsRecoverWithoutAnyOne`, on 81 layouts.
