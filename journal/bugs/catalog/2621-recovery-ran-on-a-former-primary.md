# `catalog-recover --lost` ran on a former primary

**Found by** an independent test of the fix. The log returned to the former primary, and done jobs read as `failed`.

**Cause.** Every forced recovery skipped the checks for a successor, and the first coordinator with any lease ran it.

**Fix.** A recovery returns to a replaced job store only with `--discard-successor`. Otherwise the coordinator answers `unavailable`, and the client tries the next one.

**Cost.** One option.

**Tests.** `ClonedStoreTest.RecoveryThatRemovesARelayDoesNotReturnToAFormerServer` and `test_recovery_without_a_relay_needs_consent_to_discard_the_successor`.
