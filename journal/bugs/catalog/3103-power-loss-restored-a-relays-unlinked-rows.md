# A power loss restored rows that a relay had written after confirming their purge

**Found by** the chain simulation with a window of 20 days: `the relays have file_count=2 after every relay has confirmed the purge`.

**Cause.** A job that the relay's retention excludes, such as one that inherited from purged rows, may still run. It created each temporary file, unlinked it, and then wrote its rows.
Neither change of the directory was synced. The simulated power loss kept the creation and some blocks, and lost the removal, so the rows had a name again until the restarted relay had listed its directory.

| Option | Result |
|---|---|
| Keep such a job's files in memory | A large rerun would exceed `relay_memory_mib` |
| `O_TMPFILE` | Needs a second path for file systems without it |
| Sync the directory between the removal and the first write, outside the store's lock | Chosen. One sync per file, only for reruns and excluded jobs |

**Test.** `SliceStoreTest.PowerLossRestoresNoRowsThatAnExcludedJobWroteAfterTheRetention`. A third of the chain simulations now have the longer window.
