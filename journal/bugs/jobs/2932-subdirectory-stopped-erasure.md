# A subdirectory of `slices/` stopped a relay's erasures

**Found by** a code review.

**Cause.** The store removed every unknown entry as a file, and stopped at the first failure.

**Fix.** It removes only names of its own form.

**Test.** `test_relay_erases_purged_rows_beside_a_subdirectory`.

**Cost.** Other files there stay.
