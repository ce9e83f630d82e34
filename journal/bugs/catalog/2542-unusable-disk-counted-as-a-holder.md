# A node that started without a usable disk counted as a holder

**Found by** an independent test of the core, and one of the operator's tools. The directory was a link to an unmounted volume, a file, not writable or another site's, or the host could not call the coordinator.
The node was never replaced, the runbook's checks passed, and the next replaced disk lost the rows.

**Cause.** Any answer to a probe stood for a working disk. Only a successful synchronization could report absent objects. The check also used a probe that was up to 30 s old, or none after a takeover.

**Fix.** A site's answer has a `store_error` until it has synchronized and scanned its disk, and whenever a scan fails or stalls. Such a node counts like one that is down, except as a source.
`coreset nodes` shows the error. Every node is down before the first probe, and the leader probes again before it reports that no copy is missing.

**Test.** `test_a_node_that_starts_with_an_unusable_disk_does_not_count_and_is_replaced`, `test_no_copy_is_reported_as_present_from_an_earlier_probe`, `ScrubberTest` and `CopyPlannerTest`.

**Cost.** The probe's reply has one more member. A restarted node's copies are missing for a few seconds. One dataset that cannot be synchronized makes all of its node's copies count as missing.
