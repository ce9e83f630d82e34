# At a damaged entry, `site-accept` was refused at a holder with a replaced append

**Found by** an independent test of the catalog's fixes. It succeeded once the other holder was accepted.

**Cause.** Only the other holder has the removal that freed the name, so the two appends seem to conflict.

**Fix.** An append counts as replaced if the history has its contents, followed by others of a higher order. An append that only a
restore has lost is not in the history, and is still refused.

**Test.** `test_holder_with_a_replaced_append_can_be_accepted_first`.
