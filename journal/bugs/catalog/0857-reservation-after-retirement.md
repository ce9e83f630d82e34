# A killed ingest's reservation outlived its site

**Found by** an independent test of the operator's tools.

**Symptom.** An ingest was killed between its manifest and its record, and the site was then retired. Every file with IDs of that
site was refused at other sites until the coordinator restarted.

**Cause.** A reservation covers all of a holder's partitions, and only that holder's next record released it.

**Fix.** A retirement releases the reservations of all of the site's holders.

**Tests.** `CatalogTest.RetirementReleasesTheReservationOfAnInterruptedIngest`.

**Cost.** None.
