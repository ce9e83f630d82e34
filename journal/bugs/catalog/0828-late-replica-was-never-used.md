# A job never used a replica that ingested its rows after the selection

**Found.** Independent tests of the core and of the operator's tools. A job that waits for a day selects its versions as
soon as the first holder has it. If that holder then died, the job was refused, although its replica had the day by
then. So were `assign` and `rerun`, once the site had a later version.

**Cause.** A job's holders were fixed with its versions. A derived job renewed them only if its selection was still the
site's newest.

**Fix.** The catalog's history gives the selection's partitions, and every holder that lists them all is added. A
derived job does this when it pins. A running job does it for the sites that block a call, and names the new holders in
its next call; its log, and so its checkpoints, stay as they are. Such a holder has no pin file, and keeps the rows
because the catalog lists the job's versions.

**Test.** `tests/interfaces/test_late_replica.py`.

**Cost.** `PrepareCall` has a new field, `late_holders`. While a site with a replica and a later version blocks a job,
each retry reads the catalog's history.
