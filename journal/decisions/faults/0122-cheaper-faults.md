# 0122: Charging lost payloads what was sent

## Problem

A failed call was charged its whole reservation. A part is reserved for the hardest data, 4.5 MB at k = 5,000 and d = 256,
and holds 1.2 MB in `nightly`. A request that never arrived cost as much as a lost reply, and a coordinator crash cost
three parts in every remote region.

## Options

| Option | Outcome |
|---|---|
| Refund the difference once the repeated call shows the payload's size | Not built: still charges payloads that were never sent, and a crash forgets which calls were open |
| Ask the relay about each failed call by its ID | Not built: needs the stored IDs, and a way to revoke a request that is still on its way |
| Resume a part from the last byte received | Not built: the rest of the part may have crossed the link too, so the charge falls by half at most |
| A limit on the session's cumulative payload bytes, as for its site bytes | Chosen |

The relay keeps the sum of its payloads within the highest limit that it has received, and reports the sum. The coordinator
raises the limit only to that sum plus the open reservations. Whatever happened to a call, the unreceived bytes are at most
the limit minus the received ones, so nothing must be revoked. A single fault is charged as before; the unused part of its
reservation is reused by later calls instead of accumulating. Each such call stores the ledger, so payloads under 32 KiB
keep the old rule.

Reading the transport for this showed an under-count. It repeated a request on a stale connection and counted only the second
reply. Calls between nodes are no longer repeated there; their callers retry.

## Faults survived

`count-survived-faults` on 200,000 × 256 rows at ε = 0.02 with k = 20, before and after this change alone. The last two
columns are arithmetic for `nightly` at commit 4b24a30, which used 73 of 445 MB between regions and 1,326 of 3,560 MB in all.

| Fault, at its worst moment | Simulated, before | After | `nightly`, before | After |
|---|---|---|---|---|
| Lost request for a part | 34 | 1,000, the most tried | 82 | About 10,000 |
| Link cut during the download | 19 | 167 | 27 | 97 |
| Coordinator crash during the download | 3 | 18 | 9 | 29 |
| Relay crash in `sample` | 10 | 10 | 5 | 5 |
| Relay crash during the download, and again at the end of each recovery | 10 | 9 | 5 | 5 |
| Site crash in `sample` | 29 | 29 | 650 | 650 |

The one loss is probably because a replaced session is also charged for the repeated calls that were open. A relay that ignores the
limit, planted as a defect, makes the report 36% too low between regions, and `RepeatedFaultsTest` fails.

## Relay crashes are no cheaper

A lost relay is charged its site limit, 420 MB in `nightly`, for a fetch of 280 MB that must really be repeated. Exact
accounting would thus raise 5 to 7.

| Option | Why not |
|---|---|
| Sites report what they sent to the lost relay | They cannot see dropped requests or handshakes, and the relay may still be running. The count could be too low |
| Grant the limit in instalments | Round trips in every job, for at most that gain |
| Keep the reservoir on the relay's disk | Writes 260 MB in every job, and does not help a standby |
