# Two delays that are limits

**A site whose read blocks.** An independent test saw a job with a site timeout of 5 s still running after 60 s. With the default progress
timeout it is refused after 125 s and names the site: a call counts as stalled after 60 s, and the timeout is checked when the second one
has failed. `test_site_that_hangs_in_a_read_is_named_and_the_job_is_refused` covers it, and the manual now gives the limit.

**A paused holder during `sample`.** A benchmark of replicas measured 10 to 34 s instead of 1 s, with the right result. The relay's byte limit
denied the call to the replica, so the first call ran to its progress timeout. A version with heartbeats every 125 ms took 1.4 s. It changes
the protocol only for speed and is not released; the manual now gives the limit.
