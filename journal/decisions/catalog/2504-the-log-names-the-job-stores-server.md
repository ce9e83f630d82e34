# The log names the job store's server

To the log, a former primary and a restored backup are both the job store's ID with an old state. Only the backup may lead.

| Option | Result |
|---|---|
| Put the server into the location, so that a clone draws a new ID | A promoted replica would lose its vote, and three regions would need `catalog-recover` after a failover. So would coordinators with different URLs |
| A marker in an unlogged table, which no copy has | A crash empties it, and a lost region has crashed |
| Stand by while another leader sends heartbeats | Every restore would wait for them to expire, and the former server would lead during its successor's restart |
| Refuse every copy that lacks the last server's term | The same backup could not be restored twice |
| **Record the server beside the ID, and refuse one that has led and lacks a later server's term** | Needs no privilege, and keeps the vote |

The server is PostgreSQL's address as libpq has it, with the coordinator's host name for a local one, and the timeline. For SQLite it is the file's inode and birth time.
The OID of the table `lease` tells a restored dump from the server's own state, so that coordinators with different addresses can restore one.

**Impossible.** A copy with its original's address and timeline, a block-level copy of a SQLite file with the same host name and path, and a former server under a new address look like a restore.
