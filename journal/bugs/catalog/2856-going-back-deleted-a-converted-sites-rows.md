# Going back deleted a converted site's rows

**Found by** an independent test of the operator's tools. `f3085ca` took a converted directory whose restore was missed for empty, and its next ingest deleted the rows. The manual's only restore of a site, `cp -an`, left sites diverged under `bbe29959`.

**Cause.** The conversion removed every manifest.

**Fix.** It leaves the empty file `manifest-99999999`, which an earlier release reads as its newest manifest, and refuses with "restore it from a backup". The manual has steps for going back, which were run with the programs of `bbe29959`. With backups of the relays too, they need no `catalog-recover`.

**Limit.** Directories that `bbe29959` converted, or that are newer than the upgrade, have no such file.

**Test.** `DirectoryImportTest.ConvertedDirectoryKeepsAManifestThatEarlierReleasesRefuse` asserts the file; the earlier release's refusal was checked by running it.
