# Registering a table's snapshot

## Problem

The live files of a Delta or Iceberg table are known only to its library, in Python, while the files must be read at the sites.

## One command per site

| Option | Verdict |
|---|---|
| An operation per changed partition, and one to drop | Not built. A job could see half a snapshot, such as a row that moved between days twice, and the client would have to remember the last file list |
| One operation with every site's files | Not built. Each poll of each site repeats an operation's parameters |
| **An operation per site, with all its files, as a replacement** | **Chosen.** It is one version, and the site skips unchanged partitions as it does for directories. The price is three HEAD requests per unchanged object |

A replacement would also drop rows from elsewhere, so each partition's header records its table. The key is a digest of the table's
revision and the request. A late retry thus cannot undo a later snapshot, while a restore or rollback has a new revision.

## Schemas

Checking the table's schema history in the client would refuse a renamed column forever, and old schemas can expire. Instead the request
carries each selected column's field ID or physical name, and the reader applies them to each file. A column that was dropped and added
again under its name is then missing from older files, which are refused.

## Deleted rows

They are refused. Applying them needs a bitmap per file in the request and in the stored header. pyiceberg 0.11 cannot plan equality
deletes at all.

## Tests

conda-forge has pyiceberg only for Python 3.13, so its tests have a second environment of 640 MB. The client is pure Python and
runs there unchanged. deltalake 1.5 writes neither deletion vectors nor column mapping, so the tests write those commits themselves.
