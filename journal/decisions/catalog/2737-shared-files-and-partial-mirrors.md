# One file at all sites, and a mirror with some of the files

**A file that every site reaches stays refused.** The alternative gives it to the first site and an empty day to the others, which counts its rows once.
But the likeliest cause is a site's name in place of `{site}`. The other sites would then look complete, and the job would be done on one site's rows. Release bbe29959 also documented the refusal.

**A substitute holder cannot recognize a mirror that has only some of a new day's files.** Its input equals that of a complete, smaller day, and the only other witness is the site that is down.

| Option | Why not |
|---|---|
| Require `_SUCCESS` | Most writers leave none, and a mirror copies it first, since it sorts before `part-*` |
| Compare with earlier days' file counts | Refuses every quiet day, and accepts a day that lacks one file |
| Never substitute for local paths | A dead node would stop the night, which copies exist to prevent |

Shard names that state their count, and Parquet's `_metadata`, are checked at a substitute as everywhere.
