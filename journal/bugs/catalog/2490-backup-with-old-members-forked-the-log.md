# A backup from before a change of members forked the log

**Found by** an independent test of the core. With a restored job store and an empty former member, ingests vanished and a purged partition returned, although three members were current.

**Cause.** The probe ended at the quorum of the member set that the backup named, and that quorum omitted the empty relay.

**Fix.** The probe waits for the other configured relays, and a quorum that lost members have reduced needs all of them (decision 2502).
The simulation showed the same mistake in three more places. A seal could adopt an older set than its probe had seen, and now needs a quorum of both.
A backup whose only member was the job store led without any relay. A replaced leader of two members refilled an erased former member, and now recovers first.

**Cost.** An unresponsive relay delays a start by 1 s, or by the progress timeout if it is no member of a set other than the default. A log of two or three members that has lost one needs every configured relay, or `catalog-recover --lost`.

**Tests.** `OldMemberSetTest`, the random schedule `FormerMembersErased`, and `test_backup_from_before_a_change_of_members_waits_for_the_later_ones`.
