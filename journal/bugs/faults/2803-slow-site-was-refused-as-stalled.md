# A slow site was refused as stalled

**Found by** a check of the refusal of a blocked read. With a site timeout of 5 s, that takes 25 s for rows, headers, indexes and views, in cluster and assign jobs, and with one to three relays.
But a site with 150 partitions or 200 files, whose every `open` took 60 ms, was refused too, with a stall timeout of 2 s.

**Cause.** Only parallel loops and scans reported progress. The loops that read headers and check files did not.

**Fix.** Every completed open, read and write of a file or an object is progress, so no loop needs to report it. Those jobs are now done, after 21 to 64 s.

**Test.** `SystemFileSystemTest.EachOpenWriteAndReadCountsAsProgress`.
