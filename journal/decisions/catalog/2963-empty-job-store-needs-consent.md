# An empty job store needs consent if the log has jobs

A restored backup shows that an operator has acted. An empty job store does not: a missing mount or a wrong URL gives one too.

| Option | Result |
|---|---|
| Refuse every empty store beside an existing log | Needs a command even if nothing can be lost |
| Refuse an empty store only at the last store's location | Misses a wrong path, database or schema |
| Use the log's `has_result` | Only the jobs of a series have it |
| Refuse every store that lacks a pinned job | Also covers copies that look like a restore, but nearly every restore from a backup would need a command. The alert of 2962 reports those losses |
| **Refuse a store without log entries and jobs, if the log pins a job that has neither ended without a result nor been deleted** | A damaged replica beside intact jobs still repairs itself |

The consent is `--discard-successor`, which already gives up the jobs of the store that last led. `--lost` and `--accept-data-loss` do not imply it (2621).

**Limit.** A job that has no pin, such as a `recluster` of a deleted job, is not in the log, and does not count.
