# Credentials and node health

**Revocation.** A CRL needs the serial numbers of superseded certificates, which earlier renewals did not record. `ca.crt`
instead names a time per node before which its certificates are void. That covers all of them, and remains one file to copy.
Other TLS clients ignore those lines, so a coordinator's leaked key needs a new CA. Connections are persistent, so each
stream verifies its peer again after a reload.

**Tokens.** A file with the previous token would keep a leaked one valid in a shared directory. A coordinator instead keeps
it in memory for 10 minutes; the earlier procedure, which restarts it, still ends the old token at once.

**Site certificates.** Asking every client for a certificate makes browsers prompt, so the coordinator asks only those that
send a reserved server name. A replica's holder can drop the site's partitions, so that right must be configured.

**Health.** Periodic probes would put bytes on metered links that no job reports, so probes run on demand. Listing 200 sites
in each reply would cost about 20 kB, and at one scrape in 15 s more per day than a night's job. A reply therefore names
only the sites that differ from the majority.

**Resigning.** A leader that resigned whenever no relay answers would pass the lease back and forth during a real outage. It
instead sets a flag in the lease's row, and resigns once a standby has reached a relay.
