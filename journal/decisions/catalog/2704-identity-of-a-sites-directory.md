# The identity of a site's directory

## The cluster

No single value names a cluster. A clone has the same log, a lost log gets a new ID, the CA can be replaced, and a local cluster has new ports at each start.
But two clusters that run at once have different coordinator addresses, and no documented procedure changes those together with the CA or with the site's own setup.

The marker therefore has all of these, and a running daemon keeps them current. A directory is another cluster's if no coordinator address is the same, and the CA or the setup differs too.
The setup is the configuration's path for a daemon, and the site's address for a command. A copy, which has another inode, is for whoever opens it: its watermark still shows a foreign log.

A lock alone was rejected: the clone's daemon would take it at production's next restart. The lock remains for a clone that differs in nothing but the coordinators.

## The disk

An empty mount point and a replaced disk look the same, so neither may confirm a purge for the disk before it. A listing carries three IDs:

| ID | Equal for | A former directory with an equal one |
|---|---|---|
| `directory_id` | One marker file | Has returned |
| `disk_id` | Copies and backups | Is a backup or a former host, which the operator erases |
| `location_id` | One device and inode | Was emptied, or its device was replaced and is mounted |

The log keeps the partitions of any other former directory, and a purge of one of those is pending until it returns or `site-collect --forget-former-disks` runs.
Forgetting it once the new disk has rows was rejected, since the cluster's copies also refill an empty mount point.

Only the node at the configured address can tell which directory is the real one. After each change the leader asks it, and only that listing forgets a directory.
