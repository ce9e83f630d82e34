# An ingest moved to a holder with other input, and committed an empty day

**Found by** an independent test of the core. A site's input was still being written, so its ingest moved to another holder after 5 s. That host had an empty directory at the path, and the job was done without the day's rows.

**Cause.** The rotation treated a node that answers `unavailable` like one that does not answer. A substitute could commit anything that its own host's files implied.

**Fix.** An ingest leaves the site's own node only if that is unreachable. With local paths, the catalog refuses a substitute's ingest that has an input without rows, or that would remove rows.

**Test.** `HolderRotationTest` and `test_another_holder_only_adds_rows_for_a_site_that_is_down`.

**Cost.** An empty or corrected day waits for the site's own node, and so does an ingest at a node that answers but fails. A mirror that has only some of a new day's files cannot be recognized.
