# A new program wrote to an earlier coordinator

**Found by** an independent test of the operator's tools. A coordinator of `bbe29959` committed `ingest --partition DAY --append` of this release as an unnamed partition, which jobs on that day and its purge then missed.

**Cause.** The version was a header, which only a newer coordinator compared. Protobuf ignores unknown fields.

**Fix.** `coreset`, `coresetd` and the Python package send `protocol_version` in the query of every request. `bbe29959` refuses an unknown query parameter before the request has any effect, and this release compares it on every route.

**Rejected.** A version in the response arrives after the commit. A preceding request costs a round trip between regions, and can reach another coordinator.

**Cost.** A program or wheel no longer reads from a cluster of another protocol version. One of `bbe29959` sends no version, so on the documented routes it counts as any HTTP client; the routes that change a holder's records refuse it.

**Tests.** `test_coordinator_that_compares_no_protocol_versions_is_refused`, `CoordinatorTest.HolderOfAnotherProtocolVersionIsRefusedByName`.
