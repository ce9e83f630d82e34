# A copy counts while its holder confirms it

A copy used to count because the catalog had recorded it and its node answered probes. Two independent tests lost rows in five ways through that rule.

`catalog/copies/copy_count.h` now decides which partitions need copies and what counts as one. The catalog's record counts only while a configured node of the site's region says, in its answer to the probe,
that it has synchronized since its start and that its scans succeed. Every doubt counts as missing, and an eviction needs counted and verified copies.

| Option | Result |
|---|---|
| A node reports its failures to the catalog | A node without a disk does not know its objects, and one behind a firewall cannot report |
| A lease in the log, renewed by each holder | Every idle node would commit entries over metered links |
| An error in the probe's answer, per dataset | The answer would no longer have a constant size, and the leader would time outages per node and dataset |
| **One error per node in the probe's answer** | Healthy nodes still share one entry of the relay's answer. One broken dataset costs unneeded copies of the node's others, but never a loss |

A node with an error remains a source, since it may have the last copy, and a transfer verifies what it reads. An unconfigured holder is never evicted, for the same reason.
