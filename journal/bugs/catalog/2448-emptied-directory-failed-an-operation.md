# An emptied site directory failed an operation for good

**Found by** the `fleet` history. The command exited with 2 or 7, which no scheduler repeats.

**Cause.** The site reported its own missing files like missing input.

**Fix.** A failure is `unavailable` if the directory has lost its marker, if a file below it is missing, or if a new object has vanished before the commit. The leader repeats the command. The history's rules no longer accept the other codes.

**Test.** `test_ingest_continues_if_the_sites_directory_is_emptied_under_it`.
