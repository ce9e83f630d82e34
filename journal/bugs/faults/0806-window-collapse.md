# Random packet loss collapsed a long transfer

**Found by** a benchmark on separate machines: with 0.5% loss, a transfer of 250 MB took 169 s instead of 38, and its rate kept falling.

**Cause.** BBR paces each connection, so every range took over 1.2 round trips, and loss delayed a few. That is the signature which
[0202](../../decisions/faults/0202-thirty-billion-rows.md) took for an overflowing queue. The smaller window lowered the measured rate, from which the window is computed.

**Fix.** The window grows again when the rate falls by a tenth. A single message, which a link may pass as a burst, counts as a rate
sample only until ranges have measured the link.

| kB/s on a link of 2,500, one run per figure | 0.5% loss | No loss, MTU 60,000 |
|---|---|---|
| Before | 563, and falling | 2,073 |
| No shrinking | 2,072; 2,146 | 1,769 |
| Chosen | 1,940; 1,904 | 2,464 |

These runs had other, unreleased changes, and were not repeated on this commit.

**Test.** `WindowFactorTest.RandomLossOnPacedConnectionsKeepsMostOfTheRate`.
