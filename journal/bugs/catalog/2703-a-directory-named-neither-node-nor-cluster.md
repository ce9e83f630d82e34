# A directory named neither its node nor its cluster

**Found by** an independent test of the operator's tools. `ingest --site B` on A's host stored the rows on A's disk. A staging clone whose configuration still named production's directory deleted production's rows when it dropped them.

**Cause.** The marker was an empty file, nothing was locked, and a clone has the same log.

**Fix.** The file `owner` names the node and [its cluster](../../decisions/catalog/2704-identity-of-a-sites-directory.md). The daemon locks the directory and checks the marker before each request, and every command checks it before and after each listing.
A daemon that is refused keeps running, says why in `coreset nodes`, and tries again each second. Without a marker, the views of an earlier release name the node.

**What failed.** On a full disk the daemon could not replace an outdated marker, which then refused the commands that free space. It now removes the old one first.

**Cost.** Two `open` and `fstat` calls per request to a site. A volume cannot be unmounted while its daemon runs, except lazily. A node can no longer be renamed over its old directory without removing `owner`.

**Tests.** `test_directory_ownership.py`.
