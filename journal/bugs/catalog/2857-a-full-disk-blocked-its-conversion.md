# A full disk blocked its conversion

**Found by** a review of the upgrade. A full site could not write its objects' headers, and no drop could free space before that.

**Fix.** The import removes index files, which jobs rebuild, until each write fits.

**Limit.** A disk without index files still waits for free space.

**Test.** `DirectoryImportTest.FullDiskIsConvertedInTheSpaceOfItsIndexes`.
