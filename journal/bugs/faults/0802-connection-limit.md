# One host could take all of a node's connections

**Found by** a review of the code after the run on 800 sites. The coordinator closed every connection above 512, fewer than its sites. A
connection counted from before its handshake, so 512 idle sockets from one host excluded every client for 30 s at a time.

**Fix.** The coordinator's limit grows by one per site. At any listener's limit, a new connection replaces the oldest one of the host
that has the most. A fixed limit per host would refuse the clients behind a load balancer while slots are free. Clients that share one
address still share their slots.

**Tests.** `test_coordinator_has_a_connection_for_each_site_besides_those_of_clients` and
`test_host_that_fills_the_connections_without_a_handshake_does_not_exclude_another`.
