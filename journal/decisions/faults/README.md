# Decisions: links and faults

| Entry | Subject | Replaced by |
|---|---|---|
| [0006](0006-overlap.md) | Keeping the thin links full | [0270](0270-ranged-transfers.md), in part |
| [0050](0050-transport.md) | Transport: blocking calls over a metered socket | |
| [0066](0066-retry-accounting.md) | Retries that stay within the budget | [0270](0270-ranged-transfers.md) |
| [0107](0107-round-trips-and-the-tail.md) | Round trips, and the work after the last part | [0200](../coreset/0200-error-budget.md), [0221](../sampling/0221-stable-seeds.md), in part |
| [0122](0122-cheaper-faults.md) | Charging lost payloads what was sent | [0270](0270-ranged-transfers.md) |
| [0123](0123-worst-moments.md) | The worst moment to kill a node | |
| [0140](0140-relay-memory.md) | A relay under 4 GiB with 55% of the rows | [0230](../centers/0230-one-center-index.md), in part |
| [0141](0141-idle-links.md) | Where the thin links idle | [0200](../coreset/0200-error-budget.md), [0270](0270-ranged-transfers.md), in part |
| [0202](0202-thirty-billion-rows.md) | Thirty billion rows, pacing, and the last checks | |
| [0270](0270-ranged-transfers.md) | Ranged transfers and what a fault is charged | |
| [0271](0271-failover-and-hedging.md) | Telling a stalled node from a slow one | |
| [1631](1631-commands-that-are-killed-or-blocked.md) | Commands that are killed, blocked or started too early | |
| [1860](1860-charging-a-lost-relay-session.md) | A restarted relay was charged for bytes that it never sent | |
| [2200](2200-a-restarted-relay-keeps-its-plan.md) | A restarted relay keeps its plan | |
