# A full or failing relay disk blocked the log for good

**Found by** an independent test of the operator's tools. A site shared its disk with the only relay, so no drop could free it. A reading of the code found that I/O errors were retried at the same offset for ever.

**Cause.** The replica reserved no space, and treated every I/O error as temporary.

**Fix.** It keeps 1 MiB allocated beyond the file's end, which another program cannot take. A read error counts as damage, and after a failed write the next one replaces the file.

**Cost.** 1 MiB per member relay. A file system that copies on write, or lacks `fallocate`, has no reserve.

**Tests.** `test_full_relay_disk_takes_drops_and_a_restart`, `LogFileTest.FileWithAnUnwritableBlockIsReplaced` and `LogFileTest.UnreadableFileIsDamaged`.
