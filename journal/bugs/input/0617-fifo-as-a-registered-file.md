# A FIFO in place of a registered file blocked the site

**Found by** a review of the code. The job hung until its site timed out.

**Cause.** Opening a FIFO waits for a writer.

**Fix.** A registered path that is no regular file counts as changed, before it is opened.

**Test.** `test_fifo_in_place_of_a_registered_file_is_refused_at_once`.
