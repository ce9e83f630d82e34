# The night's other commands at 800 sites

The host and the links are those of [3180](3180-one-days-ingest-at-800-sites.md). `assign` and `export-labels` ran on 4 million rows with k = 5,000.

| Command | Cause | Change | Before | After |
|---|---|---|---|---|
| `drop-partition --all-sites` | 128 sites shared a commit, so 800 took seven rounds | All sites are planned, and then awaited once | 2.8, 2.9 s | 0.9, 0.9 s |
| `export-labels --all-sites` | A site that also has the API token received the whole report | A site's certificate always gets the short one | 8.9, 9.0 s; 23.5 MB between regions | 6.9, 7.1 s; 3.1 MB |
| `assign --compare-with` | Both jobs' centers crossed every link, although a warm job changes few | A center that equals the one of the same index is sent once | 25.3 s, with 4.7 s for the centers; 31.6 MB | 21.7 s, with 2.6 s; 16.3 MB |

**What remains.**

- After a drop, the leader asks each holder to synchronize. That takes about 4 MB and 30 ms of each site's CPU time, in the background.
- An export makes five requests in sequence, three of which wait for the log. With 16 sites it takes 2.3 s. On one host, 800 processes add 130 CPU s, and loading Arrow is over half of a small export.
- `assign` sends all centers every night, which takes 2.1 s of each link, although the sites had most of them the night before. They store only the centers' checksums.
- Each site spends about 0.3 CPU s on an `assign` of 5,000 rows, half of it to build the indexes of the centers. On one host that is most of the time above.
- An export that replaces a file compares it with the registered files of every site directory that its host can read. With many sites on one host that is quadratic. It was not timed.

## Selecting among 292,000 distinct names

The check of the bounds searched all names for the example of an error that it did not throw, and parsed each field as a floating-point number. Without both, one selection with bounds takes 3.5 instead of 5.4 CPU s on the busy host. Without bounds it takes 1.4 s, and with shared names 0.3 s, as before.
It still holds the catalog's lock. The rest is spread over a dozen passes that tokenize every name, so the fix is to run them on a copy of the names outside the lock. That was not done.
