# The order of commands across a site's holders

Most bugs from 0601 to 0612 had one cause. Only the catalog knew in which order the holders' commands had run, and it took
that order from the arrival of their records. A record that came late, after a crash or a restore of the job store, either
overwrote newer rows or was ignored.

| Option | Result |
|---|---|
| Apply a newer disk's difference from its last record | Rejected: with two holders, the sequence of the acceptances decides which contents win |
| Only warn about the partitions that an acceptance leaves out | Rejected: jobs still omit acknowledged rows |
| Order by the manifests' commit times | Rejected: it compares different hosts' clocks. Kept only for versions of format 2 |
| Replay each unrecorded version | Rejected: a conflict in one intermediate version would block all later ones |
| An order from the coordinator in each version, and the last writer wins for each name | Kept |

A command's order is the larger of the coordinator's time and the site's highest order plus one. The manifest stores it with
the command's removals, so the disks alone can rebuild the catalog. An ingest that changes nothing on its disk raises its
partitions' order only in the catalog. A restore loses that, which matters only if another holder has an interrupted command on the same name.

As a check, 30 random sequences of 60 steps ran on the real programs: ingests, copies, appends, drops and purges at two holders,
cut links, backups, and restores with the acceptances in either sequence. After every step the catalog equaled a model, and each
listed holder had the rows. One of 12 further sequences ended with a refused acceptance: an append had reused a name whose drop only
the other holder knew. The catalog cannot tell that from two appends with one name, so the refusal stays, and says to accept
the other holders first.

**Cost.** The manifest format is 3. A site's catalog entry grows by two small records for each dropped name, and one for each
replacement. An ingest makes up to two more requests to the coordinator; their time was not measured. After a restore, the
coordinator's clock must not be behind its earlier time.
