# A repeated lost append counted twice when its disk returned

**Found by** an independent test of recent fixes. After an accepted loss, another holder appended other rows and then the lost ones. The lost disk was
accepted again, and the site had 143 rows instead of 123.

**Cause.** A fix for [0913](0913-acceptance-of-a-reused-name.md) reused a lost name only for the same digest, and only if that name was next in
sequence. The repetition took a new name, and the acceptance returned the old one beside it.

**Fix.** That change is reverted.

**Cost.** `site-accept` is again refused if other rows took a lost name, which is safer than duplicate rows. The error names an accepted loss as a
possible cause, and advises an append only if the site lacks the rows.

**Test.** `test_lost_append_that_was_repeated_under_another_name_counts_once_if_its_disk_returns`.
