# A site whose read blocks delays a refusal

An independent test saw a job with a site timeout of 5 s still running after 60 s. With the default progress
timeout it is refused after 125 s and names the site: a call counts as stalled after 60 s, and the timeout is checked when the second one
has failed. `test_site_that_hangs_in_a_read_is_named_and_the_job_is_refused` covers it, and the manual now gives the limit.
