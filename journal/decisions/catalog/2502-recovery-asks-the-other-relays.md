# A recovery asks the other relays

A member set that one replica names may be old. A full quorum of it includes a replica with the entry that changed it, unless that replica was rolled back too. A reduced quorum need not.

| Option | Result |
|---|---|
| Need every configured relay for every start | One of 48 relays would block a takeover |
| Need the default members whenever the set differs | After `catalog-recover --lost`, each restart would wait for the lost relays again |
| Wait a full timeout for every relay | Each takeover during a region's outage would take 10 s longer |
| **Need all for a reduced quorum; otherwise wait 1 s, and a full timeout for the non-members of a set that is not the default** | A cluster with its default members pays 1 s, and only for a relay that neither answers nor refuses |

The random schedule `FormerMembersErased` and six scripted ones failed before the change.

**Impossible.** If the job store and every relay of an old set are restored, and no later member answers, the replies equal those of a cluster that never changed its members.
