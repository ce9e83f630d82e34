# Reading object stores

## Problem

A registered Parquet file is read page by page, and a page's position is known only from the header before it. Over S3 that is two
dependent requests per page.

## What is fetched

| Option | Verdict |
|---|---|
| Arrow's file as it is | Not built: about 800 requests in turn for 400 MB |
| Arrow's `pre_buffer` | Not built: it holds a whole row group, which PyArrow makes 1 GB at 256 dimensions, and stops at each group's end |
| Only the sampled pages, by the page index | Not built: PyArrow writes none, and a job reads source rows only beyond the index's 1/30, when nearly every page has one |
| **The selected column chunks, as blocks of 4 MiB in the order of their use** | **Chosen.** Neighbors are joined, the readahead grows with the run of blocks read, and a process's readers share one cache |

400,000 x 256 float32 values (412 MB) in SeaweedFS, behind a proxy that adds 30 ms to each request; 8 threads on a busy host, one run each.
The job has k = 8 and reads beyond the index.

| Layout | Ingest | Job |
|---|---|---|
| A list, one row group | 100 reads, 412 MB, 2.3 s | 149 reads, 610 MB, 3.1 s |
| A list, 400 row groups | 101 reads, 412 MB, 2.1 s | 101 reads, 412 MB, 2.3 s |
| 256 columns, one row group | 130 reads, 412 MB, 3.1 s | 130 reads, 412 MB, 2.8 s |
| A list, 200 objects | 598 reads, 477 MB, 6.8 s | 818 reads, 948 MB, 14.0 s |

## What identifies an object

Its size and ETag stand for the inode and the change time, and for the byte checksum, which would download it a second time. The
modification time is left out, so uploading the same bytes again costs nothing. Rows are still compared with their checksums.

## What failed

- The 200 objects first took 195 s to ingest. They had one size, so the check for copies compared them pairwise, and each waited for five
  requests in turn. A checksum of each first block, and opening 8 objects ahead, gave 6.8 s; `assign` went from 23.4 to 6.4 s.
- An idle site kept 560 MB, since Arrow's allocator keeps blocks that another thread frees. With `malloc` it keeps 137 MB.
- Arrow completes an upload whose stream is destroyed, also after a failed abort. Such a stream is now never destroyed.
- The SDK's messages can quote the endpoint and the access key, so only the error's name is passed on.

`coreset --version` takes 36 ms of CPU time before and after: Arrow already linked the SDK, which is initialized at the first URI.
