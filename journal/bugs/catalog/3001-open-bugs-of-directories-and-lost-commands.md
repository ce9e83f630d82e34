# Open bugs of sites' directories and lost commands

**Found by** an independent test of the fixes 2700 to 2705. None has a fix that is safe without a new record.

| Bug | Cause | Strict xfail in |
|---|---|---|
| A command of a clone with copied credentials and the same site address deletes the original's rows | It equals a cluster whose coordinators have moved ([2704](../../decisions/catalog/2704-identity-of-a-sites-directory.md)) | `test_directory_ownership.py` |
| So does a clone's daemon that sees the directory through a bind mount | Another resolved path counts as a move | None; it needs a mount namespace |
| A purge is confirmed while the volume is not mounted, if the mount point has the directory from which it was copied | Both have one `disk_id`, as a restored backup does | `test_directory_ownership.py` |
| Likewise if the volume is missing at the first start after an upgrade | The log has no identity by which to recognize its return | None; it needs the earlier release |

**What failed.** A command without a coordinator of the marker read the daemon's configuration file, and was refused unless that named one of its coordinators. That stopped the clone,
but also every command that reaches its coordinator through a proxy or a tunnel, as 18 tests showed. The coordinator would have to report its own addresses with each listing.

Making a purge wait for the directory that an older copy has replaced would leave purges pending after every ordinary restore of a site's backup.

Another is fixed in [3223](3223-excluded-neighbor-hid-a-lost-return.md), and one more is open in [3226](3226-lost-replacement-without-an-adopted-object.md).
