# Slices outlived a purge after the log was reset

**Found by** a code review.

**Cause.** A retention spares the jobs that were pinned after it. In a new or shortened log, the former jobs' indexes look like that.

**Fix.** The first retention of an epoch spares only the jobs that it lists, and is stored after those removals are durable. Epochs are at least the Unix time, so they also grow on a new job store.

**Test.** `RetentionOfAResetLogErasesTheFilesOfTheFormerOne`.

**Cost.** One more directory sync per retention. A job that starts while an epoch's first retention is under way may lose cached files.
