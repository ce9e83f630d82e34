# The sites' API traffic crosses the emulated links

**Problem.** In a local cluster, sites reached the coordinator directly. No test or benchmark throttled or counted their requests, which hid [2800](../../bugs/faults/2800-fleet-ingest-collapsed-on-a-thin-link.md).
Sites and operators read the same `cluster.toml`, but need different addresses.

| Option | Outcome |
|---|---|
| A region's key for the coordinators' addresses | An earlier release refuses the file, and a proxy that replaces the coordinator's address there would be bypassed |
| One emulated port, which tells regions by source address | Every client crosses the emulator, and sites must bind an address |
| **A file of routes beside `cluster.toml`, by region and target address** | Chosen |

`site_api_bytes` is apart from `bytes`, since tests compare the latter with a job's report.

**Effects.** A remote site's ingest now takes its round trips, in `coreset run` too. `bench/nights` therefore ingests eight sites per core at once, and reports the ingest's bytes.
Over 150 ms, a command's confirmation can arrive after the leader has notified its site, which costs one needless call of about 2 KB.

**Test.** `test_remote_sites_ingest_is_counted_and_needs_its_link`.
