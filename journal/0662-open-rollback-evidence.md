# Open: two rollbacks of the job store after which a job omits acknowledged rows

**Found by** an independent test of the jobs. Neither has a fix yet; the designs below were examined, not built.

**An unfinished pin step erases the evidence.** The store and one site were rolled back by a volume snapshot. The first
job was refused in its pin step, and the coordinator restarted. The next job was done with 2,000 of 4,000 rows. The
leader checks the replies only once all sites have answered, and a node keeps only the jobs of its last two epochs, so
it then reports the refused job. Checking each region's reply on arrival is not enough, since a relay also withholds its
replies while one site blocks. A node must keep a job until a leader says that it has checked it, and report several,
which changes the pin messages and their size bounds.

**A site that is retired in the backup is not probed.** It had returned since, and `confirm-restore` ran without
`site-accept` there. The job was done with 500 of 1,500 rows. A retired site is not in the job's specification, and its
region may be missing from the specification and the byte ledger too. A required probe alone would also make a lost node
block jobs after `site-retire`, so a retirement after the restore must count as its holders' verification.

**Test.** The two expected failures in `tests/interfaces/test_restore_gaps.py`.
