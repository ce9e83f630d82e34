# Copies that differ only before rounding

**Problem.** Since digests cover source values, a CSV export or float32 copy of stored rows was other contents. An append
counted the rows twice, and at a replica the copy replaced the partition. Release f3085ca compared float32 values, and so
took equal features with the dates 20300131 and 20300132 for one ingest.

| Option | Result |
|---|---|
| Compare float32 values | Silently omits the second date |
| Compare source values | Silently counts an export twice |
| Call it a copy only if no column is inexact and equal in both | Not built: the CSV export of a table with float64 and float32 columns has such columns |
| Refuse without a new key | Chosen. It loses nothing, and needs every value of a file to round equally |

Each file has one more additive checksum, of its float32 values, so the rule holds in any row order, for a partition in
other files and for the whole dataset. It refuses only where harm follows: an append, a file that an append or, with IDs,
another site has, and a replacement at a holder that lacks the partition. A holder may still replace its own rows.

**Imported partitions** have only a float32 digest. A replica's ingest of the same float64 file replaced them. An object
without an origin stores the same values, and is now bound as a copy; the view says which digest a job compares. The first
version still replaced the partition under a new key. A reused object is bound, so that command was refused on every
attempt. An object with an origin has other stored values, and is refused at a new holder. Writing it without the origin
would need the imported digests before staging, and was not built.

**Rows that a purge kept** needed `--if-version` after a later drop, because the purge marks their name. The mark exists to
stop commands from before the purge. One that adds exactly the rows which the purge left can return nothing that it erased,
so those are exempt until the name's next purge. Both oracles state that exemption, and nothing else in them changed.
