# At a damaged entry, `site-accept` is refused at a holder with a replaced append

**Found by** an independent test of the catalog's fixes. It succeeds once the other holder is accepted, as the error says.

**Cause.** Only the other holder has the removal that freed the name, so the two appends seem to conflict.

**Open.** Treating the earlier append as replaced was rejected on analysis: after a restore, two acknowledged appends can have
one name, and the refusal keeps either from being lost. Telling the two cases apart by the history was not tried.

**Test.** One case of `test_holder_with_a_replaced_append_can_be_accepted_first` is marked as expected to fail.
