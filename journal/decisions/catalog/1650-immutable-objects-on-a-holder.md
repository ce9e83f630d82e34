# A holder keeps immutable objects, and decides nothing

## Problem

A holder committed to its manifest first, and had its own rules for retries, duplicates, orders and rollbacks: about 2,700 lines
that repeated or contradicted the catalog's. With one commit point in the log, a disk needs only to store rows, list them and
delete what a reply calls dead.

## Decisions

| Question | Options | Choice |
|---|---|---|
| An object's metadata | One file for all objects; one header each | One each. A damaged file then costs one partition, and a drop writes nothing. It costs one more `fsync` per partition, and a listing reads every header |
| An append that must take another name | Rewrite its header; copy it; move it to a new ID | Move it. Rewriting was the first plan, but a backup from before the rewrite would hold a bound object with the wrong name. The row file is renamed. IDs, weights and positions are copied, because the ID seeds their checksums |
| A view that cannot be written | Fail; keep the watermark in memory | Memory, for a synchronization, so that a purge is confirmed on a full disk. An ingest fails, since it must store the watermark that acknowledges it |
| When to write the view | After every reply; when its objects change and after a command | The second. Every commit of the cluster advances the position, so the first would cost each ingest two more syncs |
| The base of an ingest that waits for the lock | After the wait; before it | Before. Otherwise it could undo a drop that started and ended meanwhile. So of two concurrent ingests of other rows under one name, the second is refused |
| Telling the site's host from another with the same path | Ask the daemon; a marker that the daemon creates | The marker, which also works while the daemon is down. Its absence tells a running daemon that its disk was replaced |
| `site-accept` with several objects | One command; one per object | One each, since an append is a command of its own. Its listings omit the other unknown objects, which the catalog would abort, and the view is written last, so a crash leaves the disk diverged |

A job may create an index or a label file while a purge deletes its object. The job creates its temporary file and then checks that
the header exists; the purge deletes the header and then lists the disk again. One of them sees the other.

## Measurements

Milliseconds per command in a local cluster, as the medians of two runs on a machine with a load of 50 on 32 cores. The runs
differ more than the programs do.

| Command | With manifests | With objects |
|---|---|---|
| Ingest of 1,000 rows | 192, 126 | 158, 110 |
| Drop | 140, 110 | 194, 108 |
| Append of 2 million rows of dimension 64 | 1,593, 1,055 | 1,458, 1,000 |
| The same again | 1,441, 1,143 | 1,591, 1,250 |
| 365 directories | 1,005, 590 | 905, 681 |
| The same with one more | 358, 227 | 287, 251 |

A repeated append is about 10% slower: it syncs its rows before the catalog says that the site has them.
