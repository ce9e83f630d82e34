# Deleting a dataset left the files of a cancelled ingest

**Found by** the `fleet` history, once it cancelled operations. The first ingest of a dataset was killed before any site committed, and `dataset delete` left its files.

**Cause.** The deletion of a dataset without a commit was an empty entry, so no holder was asked to erase.

**Fix.** A recorded holder of a site without a version makes the deletion commit.

**Open.** If the dataset was deleted before and has no commit since, the files stay until the holder's next synchronization.

**Test.** `DatasetDeletionTest.HolderOfAnIngestThatNeverCommittedMustErase`.
