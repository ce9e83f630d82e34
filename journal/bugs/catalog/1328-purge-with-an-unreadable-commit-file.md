# A stored purge refused no waiting job after a read error

**Found by** an independent test of the operator's tools. `site-retire --purge` could not read `FILE.commits`, and exited with 5. The site
was retired, but a waiting job ended as done with its rows.

**Cause.** The leader counted the commit in that file before it refused jobs.

**Fix.** It refuses them first. A command that fails must still be repeated, which lists the affected jobs.

**Test.** `test_retirement_with_an_unreadable_commit_file_refuses_waiting_jobs`.
