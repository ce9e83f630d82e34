# Adoption applied the rules for retries

**Found by** an independent test of the operator's tools. After the log lost their commits, `site-accept --adopt all` deleted one of two keyed appends with equal rows, refused a lost `--replace`, and adopted every pinned generation of replaced rows.

**Cause.** An object was sent as a new ingest without its key or its kind, so the catalog took it for a retry. The view, which says which objects were current, was not read.

**Fix.** A header records its command's key and whether that was a replacement. `adoption_rules.cc` and `match_adopted_append` replace the rules for retries:

- An append is a copy only of a partition with its name, or of one that this holder never had, and never of one with another key. It keeps its name if that is free. Those that need another name go last.
- A replacement removes the partitions that this holder had and [whose removal its view records](3000-adoption-deleted-the-last-copy.md). A header of an earlier release counts as a replacement if it reuses the name `+00000001`.
- Objects that the view has as removed are obsolete, and `all` discards them.
- An adoption does not replace rows that the holder never had without `--if-version`. It used to delete a later ingest at another holder.

A renamed object names its original, so the same command completes after a kill at any write. Before, the remainder of a rename needed its own `--discard`, and an `--adopt ID` that had succeeded was refused.

**Rejected.** Removing every partition that the view lacks. A lost file or an eviction looks the same, and another holder may have the only copy. Lost drops must therefore still be repeated.

**Cost.** Three fields in a header, about 12 bytes. Earlier releases ignore them. Their own headers have no key, so the retry of an adopted keyed append that they wrote still adds its rows again.

**Tests.** `acceptance_test.cc`, `test_lost_commands.py`.
