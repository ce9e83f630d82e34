# A table call's retry undid a replacement that followed an earlier snapshot

**Found by** a review of the fix for retries of table calls. A call missed one site, an earlier snapshot committed there, and `--replace` emptied the site. The first call's retry then brought its rows back.

**Cause.** The rule guessed from the order of the calls whether the site's last replacement was a table's.

**Fix.** The table history keeps the index of each site's last table commit. A replacement after it is no table's.

**Cost.** None; the index follows from the log.

**Test.** `test_a_retry_keeps_a_replacement_that_followed_an_earlier_snapshot`.
