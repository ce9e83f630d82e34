# A new leader serves no results without a recovery quorum

With two relays, a coordinator that restarts while one is down serves no done job, although its job store has them. It cannot tell these histories apart:

1. Nothing happened since the job store's last entry.
2. A job's deletion was committed on the job store and the relay that is now down, and the job store was then restored.

Both leave the same bytes on the job store and on the relay that answers. Serving the job is right in the first, and undoes a confirmed deletion in the second.

| Option | Result |
|---|---|
| Commit a deletion only on all members | No job could be deleted while a relay is down, which is also how a full job store is freed |
| A marker beside the job store that shows a restore | A volume snapshot restores the marker too |
| Serve until the quorum shows a deletion | A deleted result would be served for as long as the outage lasts |
| **Serve nothing** | A third relay on any host removes the limit. `catalog-recover --lost` is the operator's statement that no restore took place |

`test_restarted_coordinator_serves_results_while_one_of_two_relays_is_down` is expected to fail.
