# A retired site returned without a partition whose drop had been undone

**Found by** an independent test of the catalog's fixes. A drop was undone by accepting an older disk, and the site was
later retired and returned. A job was done with 101 of 1,101 rows, and the holder deleted the others.

**Cause.** The undone removal stays in the site's entry, and [the return](0975-return-of-a-retired-site.md) applied it again.

**Fix.** A retirement raises the orders of its partitions to those of the stored removals, so only later ones apply.

**Test.** `test_retired_site_returns_with_a_partition_whose_drop_was_undone`.
