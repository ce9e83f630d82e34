# Bugs: links and faults

| Entry | Subject |
|---|---|
| [0647](0647-notification-bytes.md) | Bytes that carried drops to replicas were reported nowhere |
| [0648](0648-release-gave-up.md) | A deleted job's pins and labels stayed at a site that was down for over a day |
| [0802](0802-connection-limit.md) | One host could take all of a node's connections |
| [0803](0803-signals-during-blocked-work.md) | Signals did not stop a blocked process |
| [0804](0804-idle-connections-after-rotation.md) | A live node was reported as down after a rotation |
| [0805](0805-open-calls-at-a-replaced-relay.md) | A job was refused although one relay was healthy |
| [0806](0806-window-collapse.md) | Random packet loss collapsed a long transfer |
| [0807](0807-local-region-after-a-takeover.md) | Bytes between regions were under-reported after a takeover |
| [0808](0808-isolated-leader.md) | An isolated leader kept its lease |
| [0809](0809-relay-outage-across-leaders.md) | A dead relay's timeout restarted with each leader |
| [0810](0810-repeated-relay-restarts.md) | Repeated restarts of one relay refuse a job (open) |
| [0811](0811-stalled-site.md) | A site whose read blocks delays a refusal |
| [0812](0812-denied-hedge.md) | A paused holder blocked a job although its replica was healthy |
| [1082](1082-paused-node-delayed-purges.md) | One paused node delayed purges at healthy holders |
| [1163](1163-optional-listing-required-a-relay.md) | An optional replica listing required the relay of a region without rows |
| [1164](1164-open-silent-excluded-node-delays-jobs.md) | Open: after a restore, a silent excluded or retired node delays each job |
| [1240](1240-site-did-not-listen.md) | Not reproduced: a site did not listen after a restore |
| [1484](1484-shutdown-freed-the-reserve.md) | A restart on a full disk lost the job store's reserve |
| [2452](2452-stalled-process-hung-an-operation.md) | A stalled process kept an operation running for ever |
| [2510](2510-slice-damage-during-a-job.md) | Damage to a relay's slice during a job changed the result |
| [2605](2605-ingest-waited-behind-a-stalled-process.md) | A repeated ingest waited behind a stalled process |
| [2800](2800-fleet-ingest-collapsed-on-a-thin-link.md) | A fleet ingest collapsed on a thin link |
| [2802](2802-rolled-back-relay-reported-too-few-bytes.md) | A relay whose directory was rolled back reported too few bytes |
| [2803](2803-slow-site-was-refused-as-stalled.md) | A slow site was refused as stalled |
| [2804](2804-job-failed-at-the-thread-limit.md) | A job failed at the host's limit on threads |
