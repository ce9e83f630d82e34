# A job omitted a site whose return was lost

**Found by** an independent test of the operator's tools. The log lost a `site-retire --undo` and the site's next ingest. A job was done on 1,000 of 6,000 rows, although that site's disk had seen both commits.

**Cause.** A job asked only the holders of its own sites for their watermarks, and only in regions from which it reads rows. A site that the log has as empty, in a region without rows, was missed too.

**Fix.** `idle_holders.cc` asks all the others that are configured and not excluded. One that has diverged blocks the job like any holder.

**Rejected.** Adding their regions to the pin step. The job would then wait for a relay that it does not need, and retiring a lost region's sites is a documented remedy.

**Cost.** One call per such region and job, which is logged as a notification and is not in the job's report. A retired node or idle relay that hangs delays each job by 5 s per relay of its region, until it leaves the configuration.

**Tests.** The last two of `test_lost_commands.py`.
