# After a restore, an interrupted append and its repetition counted twice

**Found by** a review of [0912](0912-append-repeated-under-another-name.md), and reproduced on a local cluster. The repetition had another name
at another holder. After `site-accept` at both, the catalog listed both partitions.

**Cause.** The catalog left out the interrupted append only if it arrived second, in a record without any acknowledged version.
An acceptance also did not mark the version as interrupted, so a retry with its key was refused.

**Fix.** Of two appends of the same rows that no holder has together, the later one prevails, in either order of the acceptances.
An acceptance stores the mark.

**Test.** `test_append_that_was_repeated_under_another_name_counts_once`.

**Cost.** An acceptance rewrites the manifest if its last command was interrupted.
