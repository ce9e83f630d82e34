# How an operation recognizes one file at several sites

| Option | Verdict |
|---|---|
| Require `{site}` in every input path | Refuses hosts that each have their own `/data`, and one shared empty directory. Misses links to one directory |
| Compare the sites' hosts | Misses a network file system |
| Refuse equal rows at two sites | Small files may have equal rows |
| Refuse a file whose resolved path and rows another site has | Chosen |

The rule is in the planner, beside the one for files with IDs, and applies to operations only. It compares the partitions of the same name and their appends, so it needs no index.
As with IDs, the first site keeps the file and the others fail with exit code 8, so every row counts once. Two mounts of one file system at different paths are not recognized.
