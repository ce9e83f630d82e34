# Lost manifests, and sketch files that change during a job

## Collection

The rows of a lost newest manifest cannot be told from those of a crashed ingest, and `site-collect` removed both.
Ingest already compared the chain with the job store's record first; now every collection does. A directory without any
manifest is skipped, because its name is a digest and the record is looked up by dataset name. The cost: `site-collect`
needs a coordinator. Keeping unreferenced files for a grace period would only have postponed the loss.

## Sketch files

A sketch file is mapped, and was verified once per job.

| Option | Objection |
|---|---|
| Copy it into memory | 2.5 GB at a `full` site, against a limit of 512 MiB |
| Verify the checksum on every request | Reads all sketches for each seeding round and sample page |
| The checksum alone, before counts and samples | Misses damage that is undone in between, and reading a truncated file raises SIGBUS |
| The file's status alone | Misses media errors and writes through a mapping, which need not update the change time |

So the status is compared before and after every request, and the checksum before counts or the first sample page leave.
A failed request is checked too: a damaged row checksum would otherwise fail the job as lost rows. The status is read by
path, so that a site with thousands of segments holds no descriptors. What remains is a truncation in the middle of a
request, which can end the daemon; the restarted daemon rebuilds the file.

## Ingest

Zeroing new pages was 27 to 34% of a registered ingest on a virtual machine, more than the projection. A third of those
pages held each segment's stored form before it was written. It is now written 4 MB at a time, with identical bytes.
2.05 GB on one core, alternating: 2.04, 1.42 and 1.28 CPU seconds before; 1.21, 0.78 and 0.87 after.
