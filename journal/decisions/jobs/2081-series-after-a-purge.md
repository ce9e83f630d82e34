# A series after a purge

**Problem.** After a purge alone, the next night already started warm with a new plan. But erasure is complete only when the affected jobs and
their dependents are deleted, and every later night depends on its predecessor. So the manual's advice deleted the series' last job, and
`submit` was refused until someone passed saved centers.

| Option | Outcome |
|---|---|
| Keep the deleted job as the next one's warm start | Rejected: the next job would be a dependent again, and the erasure would never end |
| Keep all its centers | Rejected: the center of a purged outlier is that row |
| Keep centers at every deletion of a last job | Rejected: a client may delete a night because its centers are bad |
| Keep the centers of segments with at least five rows' weight, only if the chain of warm starts has read purged rows | Chosen |

The centers are written with the deletion, in the job's record, so a crash or a restore repeats both or neither. The next job copies them as
its initial centers, can be rerun, and depends on no job. They are cleared when the series has a later result or its dataset is deleted.
A small segment's center becomes the mean of the others, since IDs are row indexes. A segment of equal rows, or of one heavy row, passes the
limit although its center is a row: no job stores a cost or a row count per segment. The manual says so.
